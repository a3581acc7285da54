# public-typescript-rounded-position-skips-commit

**Found by** an independent tester (a model), on real processes.

**Symptom.** `readChanges` accepted a position that a JavaScript number had rounded up, and skipped a commit.

**Cause.** It called `BigInt` before the check for safe integers.

**Fix.** The position and the log id are checked first. Decimal strings still work.

**Cost.** None.

**Tests.** `misuse.test.mjs`.
