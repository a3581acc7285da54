# saturated-link-repeats-epoch-changes

**Found by** an independent tester (a model) of the log, after the fix of [slow-disks-collapse-goodput-and-expiry](../time/slow-disks-collapse-goodput-and-expiry.md).

**Symptom.** One gateway had 12 Mbit/s to its three replicas together, and ten writers of 200 KB. The cluster reached epoch 26 in 60 s, about three times as many as before that fix.

**Cause.** `GatewayHealth` allowed for its own transfers before it sent its clients away, but not before it reported a stall. So `ProgressMonitor` ended the epoch, and the entry in transfer was sent again.

**Fix.** The report has the same allowance. Two runs of the reproduction ended in epochs 2 and 3.

**Cost.** A gateway with entries on a link that has proved slow reports a real stall up to 1 s later. Meanwhile it counts as working.

**Test.** `SlowDiskLoadScenarioTest.keepsEpochOnSaturatedSharedLink`.

## What remains

**Open.** The reproduction's transactions read a hold of 5 s and renew it. Up to 7 of them per 10 s still end as unknown while the link is saturated. The cause was not traced.
In the simulator, 6 of 11 outcomes are unknown with the time to live, and none without. `leavesNoOutcomeUnknownForRenewalsOnSaturatedLink` is expected to fail.
