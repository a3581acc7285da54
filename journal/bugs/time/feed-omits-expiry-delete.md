# feed-omits-expiry-delete

**Found in** the project's own manual, by an independent reviewer (a model).

**Symptom.** If a put without a read replaces a record that has expired but is not purged yet, the feed has no `DELETE` for that expiry.

**Cause.** The feed is derived from the log, and only the key's shard knows that the replaced record had expired.

**Open; no fix was built.** A gateway could read every written key first, as it does after a read of an absent record. That adds a reader's round trip to each blind put,
and a record can still expire between that read and the put's position. An exact fix needs the feed to consult each shard's earlier state, which the log's trims and the readers' retention do not keep as long as a feed.

**Test.** `GatewayExpiryScenarioTest.reportsExpiryBeforeBlindOverwrite` is expected to fail.
