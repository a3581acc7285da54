# python-malformed-id-stays-unknown

**Found by** an independent tester (a model) of the clients.

**Symptom.** Python's `resolve_outcome` raises `OutcomeUnknownError` for a malformed id, so a caller that retries until it has an answer never ends. The errors should be those of Java, which refuses the argument.

**Cause.** `Committer.resolve_outcome` converts every `NotAppliedError`, also for `invalid_request`, because that error would claim that the commit had no effect.

**Open,** and not attempted, for lack of time. The message names the cause. A fix should raise `ValueError`, and only for the syntax of the id.

**Test.** `test_rejects_malformed_transaction_id` in `test_client.py` is expected to fail.
