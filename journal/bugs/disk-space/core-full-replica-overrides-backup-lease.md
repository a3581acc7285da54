# core-full-replica-overrides-backup-lease

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** With one of three replicas full, a trim overtook a backup within its lease, and ten commits could not be restored. With that replica dead, the trim waited.

**Cause.** The budget's headroom was the lowest of all running replicas, and below 25% readers ignore leases.

**Fix.** `StripeSpace` reports the headroom of the F+1 emptiest running replicas ([decision](../../decisions/order-of-holders.md)).

**Test.** `TrimLeaseScenarioTest.keepsTheLeasedLogWhileOneReplicaIsFull`.

**Cost.** A lease can now fill up to F smaller replicas, which then count as failed.
