# python-malformed-id-stays-unknown

**Found by** an independent tester (a model) of the clients.

**Symptom.** Python's `resolve_outcome` raises `OutcomeUnknownError` for a malformed id, so a caller that retries until it has an answer never ends. The errors should be those of Java, which refuses the argument.

**Cause.** `Committer.resolve_outcome` converts every `NotAppliedError`, also for `invalid_request`, because that error would claim that the commit had no effect.

**Fix.** `Client.resolve_outcome` raises `ValueError` if the message of an `invalid_request` names `transactionId`. Every other refusal, and every lookup within a commit, stays unknown.

**Cost.** The client depends on the gateway's message, because the error code is shared.

**Tests.** `test_rejects_malformed_transaction_id` and the one after it in `test_client.py`.

**Still open: python-non-string-id-stays-unknown.** A later tester (a model) passed `None`, the `transaction_id` of a failed `delete_range`. The gateway's message for a wrong type differs, so the outcome stays unknown.
No fix was attempted; a check of the type before the request should suffice. `test_rejects_transaction_id_that_is_no_string` is expected to fail.

**Ended by** the rewrite of the Python client on snapshots over HTTP, with retries that the gateway drives. See [the decision](../../decisions/http-snapshots.md).
