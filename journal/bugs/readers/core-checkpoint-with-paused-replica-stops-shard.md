# core-checkpoint-with-paused-replica-stops-shard

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one of three storage nodes paused, and writes to evicted partitions, `sealstore checkpoint` stopped a shard's reads for 31 to 47 s. With the node killed, the longest gap was 3.4 s.

**Cause.** Both readers ask for a deleted file ([core-checkpoint-reloads-all-readers](core-checkpoint-reloads-all-readers.md)), and `FileReader` waited 10 s for the paused node before it reported the file as missing.
[silent-node-delays-missing-file](silent-node-delays-missing-file.md) had removed the ten repeats of that wait.

**Fix.** Once the catalog has replaced a file, a loaded reader neither repeats a failed read of it nor waits for a node that has been silent for 0.3 s. It continues with the newest files.

**Test.** `ColdWriteScenarioTest.readsAfterCheckpointWithPausedReplica`, whose read took 8.5 s.
