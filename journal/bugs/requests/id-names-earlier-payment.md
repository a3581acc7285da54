# id-names-earlier-payment

**Found by** an independent tester (a model) of the clients, in Java and in Python.

**Symptom.** Calls A and B of one client overlap with one idempotency key. A has no effect and ends as unknown, and B commits. The key is deleted.
A new payment with that key and no different fingerprint fails as unknown. Its id resolves to B's position, although it never applied, so the payment is lost.

**Cause.** It is a regression of the fix of [joined-id-omits-running-call](joined-id-omits-running-call.md). `overlappingCommitId`, in Python `overlapping_commit_id`, stays on A's entry for the key's lifetime.
It is also joined to the ids of calls that began after B's answer and the deletion.

**Open.** No fix was attempted, because no time was left to test one. The earlier fix stays: its bug gave a wrong answer without any reuse of a key.
A new key for each new request avoids this one.

**Tests,** expected to fail. `SharedThreadRepeatScenarioTest.omitsCommitWithDeletedKeyFromIdOfNewRequest`, and `test_omits_commit_with_deleted_key_from_id_of_new_request` in Python.

**Since 0.4.0** the mechanism is [replaced](../../decisions/request-identity.md), and these tests are no longer expected to fail.

**Ended by** key ids and the limit of a repeat, which the log decides. See [the decision](../../decisions/request-identity.md).
