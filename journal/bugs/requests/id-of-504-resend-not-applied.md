# id-of-504-resend-not-applied

**Found by** an independent tester (a model) of the fences. No release had it.

**Symptom.** A committed request that was sent again with the id from its 504 got 400 `not_applied`, with the advice to create a new id.

**Cause.** Such an id has no [fingerprint](http-reused-id-closes-client.md), so that fix refused it as an invalid argument.

**Fix.** It is still not sent, but the answer is an unknown outcome with the same id, which leads to `/v1/outcome`.

**Cost.** None.

**Test.** `FixedTransactionIdTest.leavesIdOfSessionSlotToLookup`.
