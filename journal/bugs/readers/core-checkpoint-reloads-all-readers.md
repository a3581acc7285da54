# core-checkpoint-reloads-all-readers

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** With a backlog of writes to evicted partitions, nearly every `sealstore checkpoint` made both readers of a shard load it again, at almost the same time. Hundreds of commits got `MEMORY_FULL` meanwhile.

**Cause.** A deferred write must be applied to the files that precede it. A requested checkpoint deletes replaced files at once, and a reader that misses one discards its whole state (`ColdLoader.checkBases`). Each reader has deferred writes in the slices that the other has just replaced.

**Test.** `ColdWriteScenarioTest.keepsStateAfterCheckpointWithDeferredWrite` is expected to fail. It shows the reload of one reader. Its control writes to a new partition.
