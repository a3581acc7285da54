# storage-cut-off-full-replica-overrides-backup-lease

**Found by** an independent tester (a model) of the fix of [core-full-replica-overrides-backup-lease](core-full-replica-overrides-backup-lease.md), on real processes. **Fixed.**

**Symptom.** The node of the one full replica was also cut off from the other two. A trim then overtook a backup within its lease.

**Cause.** Its layout server heard only its own replica, and reported that headroom for the stripe. A reader trims on the last report of any server.

**Fix.** A replica that a server does not hear counts as large, until F+1 servers agree that it has failed.

**Test.** `TrimLeaseScenarioTest.keepsTheLeasedLogWhileOneReplicaIsFull`.

**Cost.** Beside a dead replica, a second one's lack of space counts only from the detection of that failure on.
