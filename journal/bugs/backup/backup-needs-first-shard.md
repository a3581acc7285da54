# `backup` failed while the first shard had no reader

**Found by** an independent tester (a model), as an [untraced lead](../../measurements/attacks-on-memory-fixes.md). A second one reported it as backup-stops-without-reader-of-first-shard.

**Symptom.** `backup` failed with `TIMEOUT` while shard 0 had no reader, and a continuous backup wrote no manifest. Both worked without any other shard.

**Cause.** Each manifest says whether it ends in a restore. The backup learned that from a read of the restore's fence, and that counter's key belongs to shard 0.

**Fix.** Every shard refuses reads during a restore. So after 100 ms without an answer, `RestoreProbe` also reads a counter in each other shard, and takes the first answer.

**Cost.** While that shard has no reader, each manifest takes 0.2 s longer. After a loss of commits, gateways admit only the read of the fence, so a backup then still needs shard 0.

**Test.** `BackupDigestTest.backsUpCommitsWithoutRecordDigestOfOneShard`, now for either shard.
