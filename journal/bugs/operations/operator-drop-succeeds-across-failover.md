# operator-drop-succeeds-across-failover

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** A forced failover lost the start of a `table drop`. The command exited with 0, and all 100,000 records remained.

**Cause.** It took the absence of its flag for the success of another run, and its client had followed the failover.

**Fix.** It exits with 3 if the log or its history has changed since its start, as `import` does.

**Test.** `AwaitedRestoreTest.dropFailsIfClusterIsCreatedAnewAfterItsStart`.
