# servers-trust-valid-until

**Found in** the project's own journal, by an independent reviewer (a model).

**Symptom.** A client of the binary protocol that omits `validUntil` commits on a record that has expired. No released client omits it.

**Cause.** A read set has only hashes, and every shard must reach the same verdict without knowing the other shards' expiry times.

**No fix is possible.** A modified client has read a hold, and wants to commit after its expiry. Suppose that the servers derive `validUntil` from its reads. The client then omits the read's hash too.
Its messages now equal those of a correct client that reads the hold through `getSnapshotView()` or in an earlier call, and then writes, which must commit. So no check stops a client that misreports its reads, and one that reports them needs none.
It gains no access by this: its grants permit the same writes as a blind commit.

**A check of this one field** would catch only an honest mistake in a new client. Replay cannot make it, because only one shard knows an expiry time, and all must reach the same verdict.
A gateway would have to ask every shard about each commit that claims no expiring read, because a hash does not show its shard. That is most commits, and one shard without a reader would stop them all.
The simulator's oracle makes this check for the Java client, and the other clients send conditions, whose `validUntil` the gateway derives.

**Test.** `DelayedPurchaseScenarioTest.abortsDelayedPurchaseOfClientThatOmitsValidUntil` is expected to fail.
