# legacy-backup-range-precedes-restore

**Found by** two independent testers (models) of the operator's tools, as a remainder of [backup-restored-range-not-restorable](backup-restored-range-not-restorable.md).

**Symptom.** A continuous backup that 0.2.0 had begun in the empty cluster before a restore accepted earlier times, and restored no records with exit code 0.

**Cause.** `LegacyRanges` recognized a restored log by the backup's first position, which was 0.

**Fix.** It uses the last position.

**Cost.** Opening such a backup reads its log through the end of the restore.

**Test.** `BackupSeriesTest.startsRangeOfVersion2ManifestThatPrecedesRestoreAtItsEnd`.
