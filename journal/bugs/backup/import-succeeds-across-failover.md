# import-succeeds-across-failover

**Found by** an independent tester (a model).

**How it showed.** A forced failover or a restore discarded the first half of an import. The command continued in the new log, and reported 80,000 records where the table had 50,197.

**Cause.** Its clients follow a new log, and nothing compared the logs of the batches.

**Fix.** `BulkWriter` fails when a batch commits in another log or history than the first, so `import` exits with 3. A switchover keeps the history, and does not affect it.

**Test.** `AwaitedRestoreTest.importFailsIfClusterIsCreatedAnewBetweenItsBatches`.
