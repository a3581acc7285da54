# clients-forgotten-request-applies

**Found by** an independent tester (a model), on real processes.

**Symptom.** An HTTP commit with a lifetime key and without a `transactionId` waited in a paused gateway. Its repeat was told "forgotten", and the first request then charged.

**Cause.** Such a request gets its origin position when it arrives, which is above [the fence](forgotten-request-commits-later.md).

**Fix.** If the key id came from the caller, that fence is stored for 24 hours, or for the lifetime if that is longer. A request without an id that finds it is forgotten too. Calls with an id, and Java calls, pass it. Every supported version reads this value as an unused key, so no format changes.

**Rejected.** Refusing a key id without a `transactionId` leaves a repeat with a new id wrong. A stored refusal would block new requests with ids too. The age of a request in its socket says nothing about a proxy's delay.

**Limit.** After those 24 hours, or after a new request has used or refused the key, the copy equals a new request. A gateway of 0.4.0 passes the stored fence.

**Cost.** One record for each forgotten request of an HTTP or Python caller. While readers are full, such a repeat is unknown instead of forgotten.

**Tests.** `DeadlineKeyScenarioTest.commitsNoDelayedCallWithoutIdOfForgottenRequest` and its mutant, `test_commits_no_delayed_request_without_id_after_forgotten_repeat`, and `rule9_forgets_without_stored_fence`.
