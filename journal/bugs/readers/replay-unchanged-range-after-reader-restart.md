# replay-unchanged-range-after-reader-restart

**Found by** an independent tester (a model) of replay and the readers.

**Symptom.** After one of two readers had restarted, 30 of 200 commits with `ofUnchangedRange` failed with `SNAPSHOT_TOO_OLD`, although the snapshot was readable.

**Cause.** A reader reports missing history in a comparison as a mismatch and not as a refusal, so the gateway did not ask the other replica.

**Fix.** `ReaderCalls` moves such a comparison like a refused read. The mismatch is the answer only if no replica has the history.

**Cost.** One more comparison per replica in that case.

**Test.** `ReaderCallsTest.comparesRangeAtReplicaThatHasItsHistory`.
