# client-import-counter-overflow

**Found by** an independent tester (a model) of the clients.

**Symptom.** `import` failed with "long overflow" for a counter that had to change by 2^63 or more.

**Cause.** A counter is set by adding the difference, which need not fit in 64 bits.

**Fix.** The difference saturates, and the batch is repeated until every counter has its value: at most three transactions. Between them the counter lies between its old and its new value.

**Test.** `ImportExportTest.setsCounterWhoseChangeOverflows`.
