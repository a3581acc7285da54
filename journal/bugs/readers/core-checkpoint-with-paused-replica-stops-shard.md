# core-checkpoint-with-paused-replica-stops-shard

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** With one of three storage nodes paused, and writes to evicted partitions, `sealstore checkpoint` stopped a shard's reads for 31 to 47 s. With the node killed, the longest gap was 3.4 s.

**Cause.** Both readers ask for a deleted file ([core-checkpoint-reloads-all-readers](core-checkpoint-reloads-all-readers.md)), and `FileReader` waits 10 s for the paused node before it reports the file as missing.
[silent-node-delays-missing-file](silent-node-delays-missing-file.md) has removed the ten repeats of that wait. One wait and the reload remain.

**Test.** `ColdWriteScenarioTest.readsAfterCheckpointWithPausedReplica` is expected to fail: its read takes 8.5 s. In the control, the node is killed, and the read takes 0.03 s.
