# conflict-reply-returns-overdue-record

**Found by** reading the client, and confirmed in the simulator. The fix of [later reads](later-table-or-read-returns-overdue-record.md) had left it.

**Symptom.** A transaction wrote keys of two shards and conflicted. Its second attempt wrote nothing, and returned a hold that had expired 4 s before the call.

**Cause.** A conflict reply carries the values of the written keys. `ConflictReader` read them past `OverdueGuard`. A read of several shards waits for the delete, but answers at the snapshot before it,
and the client took those values as fresh and unmarked.

**Fix.** A conflict reply has no values if one of them is overdue. The next attempt then sends an ordinary read, which has the checks. Marking the values instead would have needed a wire field, and wasted an attempt.

**The same mistake elsewhere.** None was found. A turn's grant has only a position, so its attempt sends ordinary reads. `LastCommit` keeps no record with an expiry time. Failed conditions were already checked.

**Cost.** One round trip for such a retry.

**Tests.** `ReaderCatchUpScenarioTest.returnsNoOverdueHoldWithConflictReply`. `returnsNoOverdueHoldInTurn` passed before the fix too.
