# operator-log-verify-incomplete-succeeds

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With two of three replicas down, `log verify` exited with 0.

**Cause.** The exit code depended only on `consistent`.

**Fix.** An incomplete verification exits with 3. That includes one that a trim overtook.

**Cost.** A script must accept 3 if it verifies while a node is down.

**Test.** `LogInspectionTest`, which had expected 0.
