# backup-other-log-joins-series

**Found by** an independent tester (a model), backups. A cluster was lost and created anew from the same file. Its supervisor restarted the continuous
backup, which added a generation of the empty cluster. The next `restore` succeeded with no records.

**Cause.** A backup recognized its log by reading its last entry again. If that entry was trimmed, it assumed that a trim had overtaken it.

**Fix.** The manifest (version 3) stores the [log id](../identity/log-identity.md). A continuous backup compares it before it continues or adds a generation, and
for each manifest, and its connection reads no other log. Backups of versions 1 and 2 have the id of all logs of those versions, so they continue
after the upgrade. Two such logs are still told apart only by the entry, or by a position beyond the log's end.

**Test.** `BackupSeriesTest.refusesAnotherLogThatIsTrimmedBeyondTheBackup`. Its first version passed on the old code, because a new local cluster
also has a new cluster id.
