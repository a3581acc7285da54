# backup-restored-range-not-restorable, backup-large-commit-resets-first-time

**Found by** an independent tester (a model), backups. Both made a backup report a range that it could not restore.

- The backup of a restored cluster began at the checkpoint of the empty cluster. Its `firstPosition` restored no record, and its `firstTime` failed
  with "within an incomplete restore".
- The parts of a split commit have no time. They passed for commits of version 1, and moved `firstTime` forward over an idle period.

**Cause.** The start of the range came from the checkpoint and from mutable fields of the writer, which ran ahead of the manifest.

**Fix.** `LogSummary` is an immutable value for each offset, and the manifest (version 3) stores that of its last offset. It ignores entries without
records, keeps a first time once a manifest has reported it, and moves the start to the last record of a restore. It does so only if no commit precedes
that restore in the backup, because a second restore into an emptied cluster must not hide the history before it.

Ending `restore` with a checkpoint would not have helped a continuous backup that follows the target, or a cluster that was restored earlier.

**Tests.** `BackupSeriesTest.startsRangeOfRestoredClusterAtEndOfRestore` and `keepsFirstTimeAfterSplitCommit`.
