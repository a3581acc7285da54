# ignored-latency-sample-causes-refusals

**Found by** an independent tester (a model) of the log. **Ended by** [a fixed latency target](../../decisions/one-latency-target.md).

**How it showed.** Fsyncs rose to 300 ms on disks of unlimited bandwidth. After one small commit, 300 writers put 40 KB each about every 1.5 s. In three runs, 384 to 414 calls were refused as `OVERLOADED` in about 10 s.
With fsyncs of either 37 or 300 ms and a steady light load first, five runs had 0 to 295 refusals. `2405f8d8` had none in either case.

**Cause.** `AppendWindow` discards a lightly loaded sample that exceeds twice the previous one. The load gives no further sample until the window has shrunk to 256 KiB, and `DrainRate` takes that limit for the disks' rate.
This widens [moderate-load-shrinks-window](moderate-load-shrinks-window.md).

**Regression** of `cfa6028e` and `64bb2b7c`, which fixed [pause-inflates-base-latency](pause-inflates-base-latency.md). They stay, because the old bug was worse: about 515 commits ended as unknown, whereas a refusal is a definite outcome.

**Not tried.** To keep the discarded sample, and accept it if the first entries of the next round trip are as slow.

**Test.** `SlowDiskLoadScenarioTest.admitsRisingLoadOnSlowDisks`.
