# backup-stalls-under-cold-writes

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** While clients wrote to many evicted partitions, the newest manifest of `backup --continuous` was 11 to 25 s old instead of 1 s. In one run, `backup` and `export` failed with "a shard has no reader that has digests".

**Cause.** A manifest needs the record digest of its last offset (`LogEnd.fetchEnd`). A reader knows that only after it has applied all earlier deferred writes, which can take a whole checkpoint.

**Test.** `ColdWriteScenarioTest.hasDigestsForBackupUnderColdWrites` is expected to fail: no reader has the digest after 5 s, against 1 ms in the control with resident partitions.
It sends the backup's request, but does not run the tool. A fix that lets a manifest omit the digest needs another test.
