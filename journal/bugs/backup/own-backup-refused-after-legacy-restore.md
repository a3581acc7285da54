# own-backup-refused-after-legacy-restore

**Found by** an independent tester (a model) of the operator's tools, in three of four runs. **Open.**

**How it showed.** The continuous backup of a cluster that 0.2.0 had just restored stopped, and the log grew and was trimmed. The backup then exited with "another log" instead of starting a generation.
The restore tool's clock was 8 s ahead. Correct clocks would have needed about 430,000 entries, and that run was not completed.

**Cause.** A regression of the fix of [restored-legacy-cluster-joins-series](restored-legacy-cluster-joins-series.md): `LogEnd.mayBeLegacyRestoreAfter` treats growth past the calendar offset of the backup's end as a restore.

**No fix was attempted,** because it was found just before the release. The earlier fix stays: its bug deleted generations, whereas this refusal deletes nothing, and a new directory works.

**Test.** `LogEndTest.acceptsRestoredLegacyLogThatGrewAfterItsBackup` is expected to fail.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which gives old directories a log id offline and replaces their distributed admission. See [the decision](../../decisions/offline-adoption.md).
