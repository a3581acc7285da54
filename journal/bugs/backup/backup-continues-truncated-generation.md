# backup-continues-truncated-generation

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A running continuous backup was copied file by file, and continued in the copy. It printed a growing range and kept its manifest fresh, but no later commit was restorable.

**Cause.** The copy's manifest was newer than its log file, and the backup checked only the manifest. The retention made the same mistake, and could delete the last intact generation.

**Fix.** The sizes of the files are compared with the manifest. A generation with a missing or short file is followed by a new one, and makes no predecessor obsolete. An ordinary backup refuses to extend it.

**Cost.** One `stat` per file. Damage that keeps a file's size still needs `verify-backup`: reading a whole generation at each start could outlast the lease.

**Tests.** `startsNewGenerationAfterTruncatedOne` and `keepsPredecessorOfTruncatedGeneration` in `BackupSeriesTest`.
