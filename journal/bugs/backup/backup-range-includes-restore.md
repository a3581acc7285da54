# backup-range-includes-restore

Found by an independent tester (a model), the operator's tools, as a remainder of [backup-restored-range-not-restorable](backup-restored-range-not-restorable.md).
A continuous backup follows a cluster in which a record is put and deleted, and which is then restored into. It reports one range, but a point within that restore fails with
"is within an incomplete restore". Every other point restores correctly.

**Cause.** A generation has one range. Its start moves to the end of a restore only if no commit precedes that restore, because moving it otherwise would make real history unrestorable.

**Fix.** Such a point is now restorable. A restore begins only in an empty cluster and takes effect with its last record, so the state within it has no records.
The last position of a backup still fails there, so that a backup or an export of a half-restored cluster does not pass for one of its data.

Splitting the range was the first idea. It needs a new manifest format, and verdicts that the backup's writer does not compute, because a restore's first record can be aborted.

**Cost.** None.

**Tests.** `BackupSeriesTest.restoresEmptyStateAtPositionWithinRestore`, which replaces one that expected the split, and `InterruptedRestoreTest.refusesToRestoreBackupOfIncompleteRestore`.
