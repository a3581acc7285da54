# restore-accepts-backup-of-awaiting-cluster

**Found by** an independent tester (a model).

**How it showed.** A backup of a cluster that awaited its restore printed no range, but `restore` accepted it and opened an empty store. `export --from-log` exported an empty table.

**Cause.** Only the printed ranges respected `endsInRestore`. The replay refuses an incomplete restore by its fence, which an awaiting cluster lacks.

**Fix.** `RestorePoint` selects no such generation, and `LogTableSource` refuses one.

**Test.** `AwaitedRestoreTest.restoresAndExportsNothingOfClusterThatAwaitsRestore`.
