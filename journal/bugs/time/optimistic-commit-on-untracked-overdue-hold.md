# optimistic-commit-on-untracked-overdue-hold

**Found by** an independent tester (a model) of the clients, in 16 of 784 combinations of reads and options.

**Symptom.** While deletes were late, `get(seat)`, `getSnapshotView().get(hold)` and `put(sale)` committed on a hold that had expired 3 s before the call.

**Cause.** The fix of [later-table-or-read-returns-overdue-record](later-table-or-read-returns-overdue-record.md) compares a record with the call's first barrier.
An `OPTIMISTIC` attempt whose first read is tracked has none, so it ignored the gateway's mark, and its commit validates only tracked reads. The read of an idempotency key is such a first read.

**Fix.** An attempt without a barrier that has untracked reads and has read an overdue record does not commit. Its retry takes a barrier, so this happens once in a call.

**Cost.** One more attempt while deletes are over 1 s late.

**Test.** `ReaderCatchUpScenarioTest.commitsNothingOnUntrackedReadOfOverdueHoldAfterTrackedRead`.
