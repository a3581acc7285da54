# clients-committed-call-raises-not-applied

**Found by** an independent tester (a model), on real processes.

**Symptom.** A Python payment committed and lost its reply. A gateway whose clock was 400 days behind refused the copy's deadline, and the call raised `NotAppliedError`.

**Cause.** The gateway checked the limit of 365 days with its own clock, before the key. The clients took every `invalid_request` for final, also that of a rollback whose stored result was too large.

**Fix.** If its clock puts a deadline beyond the limit, a gateway reads the key after a barrier, and refuses only an unused key by that barrier's time. Python and TypeScript report an invalid key as not applied only if no copy went unanswered, and repeat a refused rollback without its stored result.

**Cost.** One more read for such a deadline.

**Tests.** `DeadlineKeyScenarioTest.checksDistantDeadlineOfForwardedRequestByTimeOfLog`; `test_reports_invalid_key_only_without_unanswered_copy` and the next in Python, and one in `faults.test.mjs`.
