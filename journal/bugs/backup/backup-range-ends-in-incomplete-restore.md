# backup-range-ends-in-incomplete-restore

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A continuous backup that started during an incomplete restore printed a range, whose last position `restore` refuses. So does `backup --no-verify`. The range is right once the backup covers the end of that restore.

**Cause.** The range ends at the last copied entry. The refusal is [deliberate](backup-range-includes-restore.md), so that a half-restored cluster's backup does not pass for one of its data.

**Open,** and not attempted, for lack of time. The backup's writer does not compute the verdict of a restore's first record, so it does not know where the range should end.

**Test.** `InterruptedRestoreTest.printsNoBackupRangeThatEndsInIncompleteRestore` is expected to fail.

**Ended by** printing no range for a backup that ends in an incomplete restore. See [the decision](../../decisions/restore-and-backup-markers.md).
