# continuous-backup-exits-in-outage

**Found by** two independent testers (models) of the operator's tools. Version 0.2.0 has it too.

**Symptom.** A continuous backup that restarted while the cluster was down, as after a power loss, exited within 3 s. A supervisor with a limit on restarts would then end the backups for good.

**Cause.** A process waited out failures only after it had reached the cluster once, so that a wrong address gives an error.

**Fix.** An existing generation counts as having reached it.

**Cost.** A wrong address beside an existing backup repeats "Waiting for the cluster" instead of exiting.

**Test.** `BackupSeriesTest.continuesAfterRestartDuringOutage`. `appliesRetentionBeforeFirstWrite` had relied on the exit, and now waits for the deletion.
