# backup-range-includes-restore

**Open.** Found by an independent tester (a model), the operator's tools, as a remainder of [backup-restored-range-not-restorable](bug-backup-restored-range-not-restorable.md).
A continuous backup follows a cluster in which a record is put and deleted, and which is then restored into. It reports one range, but a point within that restore fails with
"is within an incomplete restore". Every other point restores correctly.

**Cause.** A generation has one range. Its start moves to the end of a restore only if no commit precedes that restore, because moving it otherwise would make real history unrestorable.

**Not attempted yet.** The manifest needs the fenced ranges, so that a generation can report several.

**Test.** `BackupSeriesTest.reportsNoRangeAcrossRestoreIntoEmptiedCluster`, expected to fail.
