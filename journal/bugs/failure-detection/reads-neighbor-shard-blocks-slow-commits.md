# reads-neighbor-shard-blocks-slow-commits

**Found by** an independent tester (a model) of expiry. It is a regression of the fix of [expired-record-readable](../time/expired-record-readable.md).

**Symptom.** With three shards, of which one had no reader, a transaction of 1.5 s on a key near the end of the previous shard ended with an unknown outcome.

**Cause.** A commit named the buckets that it had read in a mask of 64 bits, and one bit spanned both shards. That had been accepted as a cost, although the guarantees did not state it.

**Fix.** A commit lists the buckets themselves (`BucketSet`).

**Cost.** 2 bytes per bucket that was read, and 8 KiB at most, instead of 8 bytes.

**Test.** `DelayedPurchaseScenarioTest.commitsSlowAttemptOnLastBucketOfShardWhileNextShardHasNoReader`.
