# clients-empty-range-scan-leaves-snapshot

**Found by** an independent tester (a model), on real processes.

**Symptom.** An HTTP scan with `from` equal to `to` ignored `atPosition` and returned a later position. A commit with that position sold a seat twice.

**Cause.** Such a scan sends no read, and a call without reads returned the shared client's known position.

**Fix.** A call with a fixed snapshot returns that.

**Cost.** None.

**Tests.** `HttpTransactionTest.returnsGivenPositionForScanOfEmptyInterval`.
