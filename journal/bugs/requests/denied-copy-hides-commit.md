# denied-copy-hides-commit

**Found by** an independent tester (a model), as a lead.

**Symptom.** After `access revoke --table`, the copy of a committed HTTP request with a `transactionId` got 403 and `not_applied`.

**Cause.** A denial of a fixed id was not confirmed by the log.

**Fix.** It is confirmed like any other refusal. An identity that may not cancel its id still gets the denial.

**Cost.** A denied commit with an id appends a cancellation, and uses the id up.

**Tests.** `FixedTransactionIdTest.returnsCommitOfEarlierCopyAfterDenialOfItsTable` and the next.
