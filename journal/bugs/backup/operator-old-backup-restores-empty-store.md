# operator-old-backup-restores-empty-store

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Version 0.2.0 began a backup of a restored cluster. Restoring the `firstPosition` that this version printed for it gave an empty store, with exit code 0.

**Cause.** An earlier manifest has no summary of its log, so its range was taken to start at its checkpoint, which 0.2.0 wrote before the restore's records.

**Fix.** For such a backup of a restored log, `LegacyRanges` reads the log up to the end of the restore, and the range starts there. An extension stores the result.

**Cost.** Until then, `verify-backup` and a restore to a position or time read the oldest generation once more.

**Test.** `BackupSeriesTest.startsRangeOfVersion2ManifestAtEndOfRestore`.
