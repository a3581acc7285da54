# probe-repeats-disk-stalls

**Found by** an independent tester (a model) of the log. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** A slow spare with all roles and fsyncs of 6 s failed `/ready` 14 times in about 160 s, against 4 times on `2405f8d8`, in one run each. No commit failed, and the epochs were equal.

**Cause.** A slow spare rewrites its state file every 10 s instead of every 60 s. A rewrite that takes over 10 s counts as a stalled disk, which makes the whole node unready.

**Regression** of `e79375da`, which fixed a part of [drain-waits-for-slow-spares](../operations/drain-waits-for-slow-spares.md). It stays, because the old bug was worse: a spare whose disk had recovered blocked `drain` for minutes.

**Test.** `SlowSpareScenarioTest.reportsNoStallOfSlowIdleSpare` is expected to fail. Without the probe, its scenario has no stall.
