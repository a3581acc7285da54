# forgotten-request-commits-later

**Found by** an independent tester (a model) of request identity, by a checker that read the order after each "forgotten" and again at the end of the run.

**Symptom.** A repeat with a key id was told that "the request can no longer apply, so read its records". The order was unpaid. Then the delayed first call paid it. That happened to 3 of about 360 such requests on real processes.

**Cause.** Only the repeats of a key with a lifetime carry the limit. Beyond it, replay aborts their fence too, so nothing had cancelled the first call. The model checked nothing after "forgotten".

**Fix.** `KeyClosure` follows that abort with a fence without a limit, and a commit that meets the limit closes its key too.

**Rejected:** a limit on the first call. A slow first call with a short lifetime would end as forgotten, and an HTTP caller could omit the limit.

**Limit.** An HTTP request without a `transactionId` or a deadline that arrives after the fence equals a new request, and commits.

**Tests.** `DeadlineKeyScenarioTest.commitsNoDelayedFirstCallOfForgottenRequest`, its mutant, and `rule9_forgets_without_fence` of `key_id_model.pml`.
