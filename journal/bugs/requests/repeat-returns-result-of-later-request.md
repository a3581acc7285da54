# repeat-returns-result-of-later-request

**Found by** an independent tester (a model) of the clients, in Java and in Python.

**Symptom.** A sale applied and ended as unknown. Its key expired between two repeats, and another request used it, both without fingerprints. The next repeat returned the other request's position and ticket.

**Cause.** The fix of [repeat-denied-after-key-reuse](repeat-denied-after-key-reuse.md) recognized another request only by its fingerprint. Otherwise the key's record took precedence over the commit that the lookup had found.

**Fix.** If the lookup has found the commit and its key may have expired, the repeat returns that commit, whatever the record holds.

**Limit.** If the cluster has also forgotten the commit's outcome, the repeat still returns the key's record. Only a fingerprint then tells the requests apart.

**Cost.** None.

**Tests.** `SharedThreadRepeatScenarioTest.returnsOwnResultAlthoughRequestWithoutFingerprintHasReusedItsExpiredKey`, and `test_returns_own_result_although_request_without_fingerprint_has_reused_its_expired_key`.

The README lists the remaining limit as `repeat-after-key-expiry`, together with another that the tester saw once: after one caller of a client has had its duplicate, another caller's repeat after the key's expiry commits again. [Both are open](repeat-after-key-expiry.md), with tests that are expected to fail.
