# A continuous backup waited at a standby of another log

**Found by** a model, in a trial of the standby.

**Symptom.** A former primary was created anew as the standby. Its continuous backup waited instead of exiting, and so failed only at the next promotion, when the backup was needed.

**Cause.** The log id was compared after the first read of the log's end, which a standby refuses.

**Fix.** Each poll of a standby's layout compares its log id with that of the newest generation.

**Cost.** One read of a manifest per second while the backup waits.

**Test.** `StandbyCommandsTest.continuousBackupExitsAtStandbyOfOtherLog`.
