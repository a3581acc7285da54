# http-reused-id-closes-client

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** After `out_of_bounds`, a caller sent another counter under the same `transactionId`. It got no response, and every later request on that thread of the gateway got 503.

**Cause.** The log returns the first verdict of an id. The client looked for its counter among the second request's, and the exception ended the client's thread. The HTTP service never replaced that.

**Fix.** Such a verdict is reported as a cancelled id. The service opens a new connection if the last one has ended, whatever the error was. A commit with a fixed id no longer
serves later reads locally, because its verdict can be that of other writes.

**What remains.** Another request under an id that has committed gets that commit's position and writes nothing. The client table holds no fingerprint, so the manual says that an id names one request.

**Cost.** None.

**Tests.** `FixedTransactionIdTest.reportsBoundOfOtherRequestWithSameId` and the one after it; `ApiClientsTest`.
`RepeatScenarioTest.refusesOtherRequestWithCommittedId` shows the remainder, and is expected to fail.
