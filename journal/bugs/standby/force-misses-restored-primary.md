# A forced promotion overlooked a primary that had been restored

**Reports.** force-misses-restored-primary. Found by an independent tester (a model), by reading.

**Symptom.** `standby promote --force` succeeded while a cluster that was created anew served at the primary's addresses, so both could sell a seat.

**Cause.** The command asked only for the status of the log that the standby had followed.

**Fix.** It refuses an available primary of any log there.

**Cost.** None.

**Tests.** `StandbyTest.httpClientFollowsSwitchover`, at its end.
