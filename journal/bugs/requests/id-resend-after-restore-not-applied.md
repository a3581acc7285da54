# id-resend-after-restore-not-applied

**Found by** an independent tester (a model) of the fences. No release had it.

**Symptom.** After a restore, a copy of a committed HTTP request with a `transactionId` got 409 `not_applied`. Under a new id, the payment applied twice.

**Cause.** An id of another log is never appended, so this copy has no effect. The answer was given for all copies, although another one can be in the restored data.

**Fix.** Such a refusal is confirmed like any other, by a lookup, which reports a forgotten outcome. With an idempotency key, the fence finds a duplicate first.

**Cost.** A Python commit whose two requests span a restore raises `OutcomeUnknownError` instead of running again.

**Tests.** In `FormerLogClientScenarioTest`, `answersFixedIdOfFormerLogOnlyFromItsIdempotencyKey`, and `neverAppendsFixedIdOfFormerLog`, which had expected the wrong answer.
