# backup-stalls-under-cold-writes

**Found by** an independent tester (a model), on real processes.

**Symptom.** While clients wrote to many evicted partitions, the newest manifest of `backup --continuous` was 11 to 25 s old instead of 1 s. In one run, `backup` and `export` failed with "a shard has no reader that has digests".

**Cause.** A manifest needed the record digest of its last offset (`LogEnd.fetchEnd`). A reader knows that only after it has applied all earlier deferred writes, which can take a whole checkpoint. A shard without a reader had the same effect.

**Fix.** The log is what must be durable, and the record digest only checks its replay. So a manifest omits that digest if no reader of some shard has it within the readers' wait of 100 ms.
Such a manifest has version 6. Below that cluster version the backup still waits, because the earlier release could not read it.

**Cost.** The replay of such a log file is checked by the checksums of its entries, the digests of the checkpoint's files and the digest of the verdicts, but not against the readers' records. Each manifest takes one more status request.

**Tests.** `BackupDigestTest` backs up and restores while one shard has no reader. `ColdWriteScenarioTest.hasDigestsForBackupUnderColdWrites`, which expected the record digest, now checks what the manual promises: in each of 10 seconds, all reads for a manifest finish at their first attempt and at every reader, and at least once without a record digest.

**What remains: backup-omits-record-digest.** The record digest needs the old value of each write, so it is as late as the slowest load. Waiting for it is the bug above.
Adding it later would rewrite durable manifests, and a reader can lose the digests of earlier offsets when a checkpoint replaces its files. `ColdWriteScenarioTest.hasRecordDigestForBackupUnderColdWrites` has the former assertion, and is expected to fail.
