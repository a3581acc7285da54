# client-position-without-snapshot

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction that neither wrote nor needed a server for its reads, as with an empty list of keys, returned the last position that its client had seen,
often 0, despite `BARRIER` and a minimum position.

**Cause.** It had no snapshot, and the options apply only when one is selected.

**Fix.** It fetches a position after a barrier. With `STALE` it returns the higher of the known and the minimum position.

**Cost.** One round trip for such a transaction.

**Test.** `TransactionRunnerTest.returnsCurrentPositionOfTransactionWithoutServerRead`.
