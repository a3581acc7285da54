# restore-hangs-on-expired-records

**Found by** a run of `InterruptedRestoreTest` on a loaded machine, and by an independent tester (a model) on real processes. No release had it.

**Symptom.** A restore waited a minute for a commit, and ended with an unknown outcome.

**Cause.** `OverdueGuard` holds a delayed commit until a reader has checked its reads or no record is overdue. During a restore, readers neither check reads nor delete expired records.

**Fix.** The guard passes the records of a restore, which read no value.

**Cost.** None.

**Test.** `OverdueExpiryScenarioTest.commitsDelayedWriteOfRestoreBesideOverdueRecord`.
