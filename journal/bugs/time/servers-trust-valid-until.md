# servers-trust-valid-until

**Found in** the project's own journal, by an independent reviewer (a model).

**Symptom.** A client of the binary protocol that omits `validUntil` commits on a record that has expired. No released client omits it.

**Cause.** A read set has only hashes, and every shard must reach the same verdict without knowing the other shards' expiry times.

**Open; no fix was built.** A gateway would have to ask every shard about each commit that claims no expiring read, which is most commits. Even so, a pause can follow that check, as in [0.3.0](expired-record-readable.md).
No server can protect a client that omits the read itself either.

**Test.** `DelayedPurchaseScenarioTest.abortsDelayedPurchaseOfClientThatOmitsValidUntil` is expected to fail.
