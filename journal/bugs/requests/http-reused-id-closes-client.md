# http-reused-id-closes-client

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** After `out_of_bounds`, a caller sent another counter under the same `transactionId`. It got no response, and every later request on that thread of the gateway got 503.

**Cause.** The log returns the first verdict of an id. The client looked for its counter among the second request's, and the exception ended the client's thread. The HTTP service never replaced that.

**Fix.** Such a verdict is reported as a cancelled id. The service opens a new connection if the last one has ended, whatever the error was. A commit with a fixed id no longer
serves later reads locally, because its verdict can be that of other writes.

**A wrong answer remained:** another request under an id that had committed got that commit's position and wrote nothing. The client table has no column for a fingerprint,
but an id in a slot of its own does not need its sequence. Such ids now use slot 2^31 - 1, the sequence is a hash of the conditions and writes, and replay tells a record with another
one that the commit is not its own. The answer is 422, because after a 409 a caller would send the request again under a new id. The id from a 504 is no longer accepted for a commit.

**Cost.** One SHA-256 of each request with an id. No earlier log has that slot, so their verdicts are unchanged.

**Tests.** `FixedTransactionIdTest.reportsBoundOfOtherRequestWithSameId` and the one after it; `ApiClientsTest`.
`RepeatScenarioTest.refusesOtherRequestWithCommittedId` and the one after it; `single_use_id_model.pml`.
