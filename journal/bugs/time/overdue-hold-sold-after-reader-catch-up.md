# overdue-hold-sold-after-reader-catch-up

**Found by** an independent tester (a model) of reads, in 18 of 18 rounds. The fix of [expired-record-readable](expired-record-readable.md) had left it.

**Symptom.** A hold was written and expired while its shard's readers were paused. When they resumed, reads and table scans returned it 5 s after its expiry time, and purchases committed on it.

**Cause.** Both checks judged by a state that did not include the hold. A reader looked for overdue records only after a round of clock readings, and a gateway trusted a report of any snapshot.

**Fix.** A reader also looks after it has applied entries. A table scan passes a read barrier and waits for reports from there on. A delayed commit is checked unless the report includes its snapshot, or all but the last second of the log.
Requiring its snapshot alone would check nearly every resubmission of a failover, even in a cluster without any expiry time. The tester's script then showed no violation in 14 rounds.

**The same mistake elsewhere.** A read of several shards waited for the delete, and then returned the hold from the snapshot that the gateway had fixed before. The gateway now repeats a fresh one once.
See also [later reads](later-table-or-read-returns-overdue-record.md).

**Cost.** A table scan starts one barrier and one poll later, about 20 ms. While full disks refuse deletes, a fresh read of several keys with an overdue record runs twice.

**Test.** `ReaderCatchUpScenarioTest`.
