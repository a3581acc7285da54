# probe-repeats-disk-stalls

**Found by** an independent tester (a model) of the log.

**How it showed.** A slow spare with all roles and fsyncs of 6 s failed `/ready` 14 times in about 160 s, against 4 times on `2405f8d8`, in one run each. No commit failed, and the epochs were equal.

**Cause.** A slow spare rewrites its state file every 10 s instead of every 60 s. A rewrite that takes over 10 s counts as a stalled disk, which makes the whole node unready.

**Regression** of `e79375da`, which fixed a part of [drain-waits-for-slow-spares](../operations/drain-waits-for-slow-spares.md).

**Fix.** The probe writes a file of its own in the background queue, which counts for slowness but never as a stall. The state file's rewrite of every 60 s still counts as a stall, because an epoch change must not wait for such a spare.
`/ready` ignores that stall on a node that is in no stripe, has a slow disk, and has completed a write within 90 s.

**Cost.** If such a disk hangs, `/ready` fails after 90 s instead of 70 s at most. `status` still reports each stall.

**Test.** `SlowSpareScenarioTest.reportsNoStallForProbeOfSlowIdleSpare`. `keepsSlowIdleSpareReady` replaces an expected failure that demanded no stall at all, and `failsReadinessOfSlowSpareWhoseDiskHangs` bounds the exemption. Their tasks have a fixed duration, because random ones stall only in some seeds.
`SlowDiskReadinessScenarioTest` checks the layout role too, and that a member of a stripe has no exemption.
