# pause-inflates-base-latency

**Found by** an independent tester (a model) of the core. **Open,** and not attempted.

**How it showed.** A gateway was paused for 4 s during one small commit. Three idle seconds later, 400 writers saturated disks of 5 MB/s. In 20 s, about 515 commits ended as unknown, against none without the pause.

**Cause.** Since `7cd916ac`, `AppendWindow` takes one lightly loaded round trip, however long, for the base latency. A queue then shows only after 8 s, so the window keeps growing.
That change stays, because the refusals that it ended needed no fault. The tester proposed to require several such round trips, or to bound the rise of each.
In one of two runs, a moderate load also still got 35 refusals on disks of unlimited bandwidth, which was not traced.

**Test.** `AppendWindowTest.detectsSaturationAfterPauseDuringSmallAppend` is expected to fail.
