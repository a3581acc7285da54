# verify-backup-stops-at-damaged-generation

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With a truncated generation in a series, `verify-backup` printed no range and verified no later generation, although `restore` worked.

**Cause.** The first failure ended the loop. A damaged manifest ended the command before it.

**Fix.** The command replays every generation whose manifest is intact. It prints the verified ranges to standard error, and still exits with 1 and the first failure.

**Cost.** A failing run takes as long as a passing one.

**Test.** `BackupSeriesTest.verifiesGenerationAfterDamagedOne`.
