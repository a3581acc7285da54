# hot-key-refusal-hides-unknown-outcome

**Found by** an independent tester (a model), by reading.

**Symptom.** A commit with a deadline and a `readSet` could get 503 and `not_applied` at a hot key, instead of 504.

**Cause.** The refusal was unwrapped to add a `retry`, also for a caller that gets none.

**Fix.** Without a `retry`, the outcome stays unknown.

**Cost.** None.

**Tests.** `RetryStateTest.keepsOutcomeUnknownIfNoRetryFollowsRefusalAtHotKey`.
