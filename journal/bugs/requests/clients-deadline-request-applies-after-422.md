# clients-deadline-request-applies-after-422

**Found by** an independent tester (a model), on real processes.

**Symptom.** A payment waited in a paused gateway. Its repeat got 422, and `resolve_outcome` denied it, because another request had the name. That record expired first, and the payment then charged.

**Cause.** Every stored outcome counted as final, although only one that lasts until the caller's deadline aborts all copies. The same held for a refusal under an earlier deadline. A 422 for a reused `transactionId` closed no key at all, which a second tester showed on real processes (clients-reused-id-leaves-deadline-key-open).

**Fix.** `KeyId.isOutlastedBy` decides, for calls and lookups. With an earlier expiry the outcome is unknown, and the refusal is its cause. Rewriting the record was rejected: it would move the position of its duplicates. A reused id now closes the key like any other refusal.

**Cost.** A caller that reuses a name with a later deadline gets an unknown outcome instead of 422, until the first record expires.

**Tests.** `DeadlineKeyScenarioTest.reportsNoRefusalByOutcomeWithEarlierDeadline` and `refusesRequestThatHasUsedIdOfOtherRequest` with their mutants, three conformance cases, and `rule9_earlier_deadline_refuses`.
