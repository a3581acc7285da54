# abandoned-call-false-duplicate

**Found by** an independent tester (a model) of the clients, over HTTP and in Python. No release has it.

**Symptom.** Calls with one idempotency key overlap in an outage, and some are abandoned, as by an HTTP caller that closes its socket and retries. The remaining caller repeats for three lifetimes and gets its duplicate.
After the key's deletion or expiry, a new payment with it was answered as a duplicate, and nothing was written.

**Cause.** The attempt to fix [repeat-after-key-expiry](repeat-after-key-expiry.md) kept one entry per caller, and an answer removed only one.
A repeat replaces the oldest entry, so one caller renewed the abandoned entries in rotation. Each then made one new request a duplicate.

**Fix.** The attempt was reverted, so that bug is open again.

**Wrong guess.** The attempt assumed that an abandoned entry expires one lifetime after its report.

**Tests.** `SharedThreadRepeatScenarioTest.commitsNewRequestWithDeletedKeyAfterAbandonedCall`, and `test_commits_new_request_with_deleted_key_after_abandoned_call` in Python.
