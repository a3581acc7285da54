# operations-local-shard-change

**Found by** an independent tester (a model), operations. `local start --shards 2` failed with one reader per shard, after it had changed the cluster file. Every later
`local start` failed too.

**Cause.** The change restarts readers one at a time, and that refuses the only holder of a bucket.

**Fix.** After such a refusal, the change starts one temporary reader for each new shard, and removes them like any other node that the target lacks. So an
interrupted change also removes them. Predicting the need from the counts would be wrong for a change that continues, whose file already has the new counts.

**Test.** `InterruptedOperationsTest.changesShardCountWithOneReaderPerShard`.
