# invalid-argument-exits-with-1

**Found by** an independent tester (a model) of the operator's tools, and one of the clients.

**Symptom.** `scan --limit 0`, `outcome` with a malformed id, and a table name that starts with `$` exit with 1. The manual promises 2 for wrong arguments.

**Cause.** Only the errors of the option parser give 2. The client library checks these values, and its exception counts as any other failure.

**Open,** and not attempted, for lack of time. The commands have no effect, so what code 1 promises holds.
Each command needs its own checks, because `IllegalArgumentException` also reports other failures, such as an invalid line of an `import`.

**Test.** `RecordCommandsTest.exitsWithUsageCodeForInvalidValue` is expected to fail.
