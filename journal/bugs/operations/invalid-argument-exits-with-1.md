# invalid-argument-exits-with-1

**Found by** an independent tester (a model) of the operator's tools, and one of the clients.

**Symptom.** `scan --limit 0`, `outcome` with a malformed id, and a table name that starts with `$` exit with 1. The manual promises 2 for wrong arguments.

**Cause.** Only the errors of the option parser give 2. The client library checks these values, and its exception counts as any other failure.

**Fix.** `IllegalArgumentException` also reports other failures, such as an invalid cluster file. So only the record commands and `outcome` report it as a usage error, and only once their client exists.

**Test.** `RecordCommandsTest.exitsWithUsageCodeForInvalidValue`.
