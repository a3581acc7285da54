# expired-key-denies-applied-request

**Found by** an independent tester (a model) of request identity, by reading, and then on real processes.

**Symptom.** Two HTTP repeats of a payment that had applied got 409 `conflict` with `not_applied`:

- A commit with a `readSet` and a deadline, repeated after the deadline. With `conditions`, it got the right 504 with `forgotten`.
- A commit with an `idempotencyKeyId`, whose key expired between its `/v1/transaction-id` and its commit. With a later id, it got the 504.

Among 2,325 requests with deadlines and lifetimes of 0.2 to 3 s and lost replies, 40 had the first answer and 4 the second. Python gave none, because it runs the function again.

**Cause.** Both paths answered without closing the key, to save a log record. The first took the request's own write for a conflict. The second took the key's expiry for another call's fence.

**Fix.** Every call with a deadline or a limit closes its key before it refuses, as rule 9 says. A lost attempt closes it with a fence, which costs the one record that it already cost with a lifetime.
The same load then gave no such answer in 2,941 requests.

**Rejected:** comparing the deadline with the log time of the reply. It needs no record, but after a reset of log time only replay knows that a deadline has passed.

**Tests.** `forgetsAttemptThatConflictsWithOwnCommitAfterDeadline` and `forgetsRepeatWhoseKeyExpiresAfterItsTransactionId` in `DeadlineKeyScenarioTest`, each with a mutant.
