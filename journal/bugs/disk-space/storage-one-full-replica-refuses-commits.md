# storage-one-full-replica-refuses-commits

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** With one of three replicas full and no spare, 63% of the puts were refused as overloaded. With that replica dead, none was.

**Cause.** Checkpoints were planned for the smallest capacity, here 0. So one was always due and late, and gateways refused commits to save a disk that was already full.

**Fix.** `StripeSpace` omits up to F replicas of a stripe that are clearly smaller than the quorum's, and too small to plan for ([decision](../../decisions/order-of-holders.md)).

Checkpoint files avoided that replica's whole stripe for the same reason, and now go by the space of F+1 members.

**Tests.** `TrimLeaseScenarioTest.refusesNoCommitWhileOneReplicaIsFull` and `FullDiskScenarioTest.placesFilesOnStripeWithOneFullReplica`.

**Cost.** Such a replica fills and counts as failed, where refusals could sometimes have kept it.
