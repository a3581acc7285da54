# repeat-denied-after-key-reuse

**Found by** an independent tester (a model) of the core, by reading, and confirmed in the simulator.

**Symptom.** A commit applied and ended as unknown. Its key expired between two repeats, and another request used it. The next repeat failed with `IDEMPOTENCY_KEY_REUSED`, which says that the request has not applied.

**Cause.** A repeat allowed for the expiry only if the key was absent. The Python client had the same mistake.

**Fix.** The record of another request counts as an absent key: the repeat is a duplicate if the lookup has found its commit, and unknown if that is forgotten.
Only a key that cannot have expired gives the refusal. That is an answer, so the client then drops the commit. Before, it kept it with the repeat's deadline as its report time.

**Tests.** `SharedThreadRepeatScenarioTest.reportsAppliedCommitAlthoughOtherRequestHasReusedItsExpiredKey`, and `test_reports_applied_commit_although_other_request_has_reused_its_expired_key`.
