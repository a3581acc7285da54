# The standby of a cluster that awaited its restore served the empty database

**Reports.** standby-serves-before-restore. Found by an independent tester (a model).

**Symptom.** After `standby start` and before `restore`, the standby answered stale reads. It could be promoted, and then sold a seat that the backup held.

**Cause.** `awaitsRestore` is part of one cluster's layout, and not of the log that a standby copies.

**Fix.** `standby start` and a planned `promote` refuse such a primary. Once the restore has begun, its fence is in the log.

**Cost.** The restore must begin before `standby start`.

**Tests.** `RoleCommandScenarioTest.refusesPrimaryThatAwaitsRestore`.
