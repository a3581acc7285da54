# java-repeat-not-duplicate, client-false-snapshot-too-old, client-conflict-names-internal-key

**Found by** independent testers (models) of the clients. All three are wrong answers of `TransactionRunner`, mostly in a last permitted attempt.

| Symptom | Cause | Fix |
|---|---|---|
| With `MaxAttemptCount(1)`, a function that used the snapshot view and wrote nothing always failed with `SNAPSHOT_TOO_OLD`. So did every repeat of a committed one. | Such reads cannot be validated, and the remedy, a second attempt after a barrier, was not permitted. | The last permitted attempt reads after a barrier, so it never needs a validation. A duplicate validates only its idempotency key. |
| A repeat threw `IllegalArgumentException` if the stored result exceeded `MaxReadBytes`. | The internal read used the caller's limit. | It has none. |
| A last attempt that lost to a concurrent repeat got `CONFLICT`, although its request had committed. | Only conditional commits looked the key up afterwards. | Both use `IdempotencyRecords.lookUpDuplicate`. |
| A conflict named `(#stock, event-1)` or a record of `$idempotency`. | The stored key was reported. | `ReadTracker.toCallerKey`, for exceptions and retries. |

**Cost.** A transaction with `MaxAttemptCount(1)` waits for a read barrier. Tracking the snapshot view's reads for a validation would have avoided that, but the
validation can fail or exceed its limits, and no attempt would be left.

**Tests.** `RepeatTest`, and in `TransactionRunnerTest` `namesCounterOfConflictAsItsCallerDoes` and `returnsResultOfLastAttemptThatUsesSnapshotViewAndWritesNothing`.
My first test of the repeat read a single key through the snapshot view and passed on the old code, because that read shares the idempotency key's request and its barrier. A scan does not.
