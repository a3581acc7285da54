# later-table-or-read-returns-overdue-record

**Found by** an independent tester (a model) of reads.

**Symptom.** After an outage, `scanTables` returned holds that had expired 5 s before the call, in every table but its first. So did `runReadOnly` if the hold was not its first read.

**Causes.** The first request fixes the snapshot, and named only its own table. A later read waited for the hold's delete, and then returned the hold from the snapshot.

**Fix.** A scan's first request names all of its tables. The gateway marks the reply to a later read that has an overdue record. If that record existed and was overdue at the call's first barrier,
an attempt without writes is repeated, with the cause `SNAPSHOT_TOO_OLD` (`OverdueRecords`). An attempt with writes conflicts anyway. The tester's script then returned no hold in 6 rounds.

Repeating for any overdue record would starve while deletes stay late. Delaying every snapshot until no table is overdue would let one backlog stop all reads.

**What remains.** A call without a further attempt, such as `beginTransaction`, can return the hold, and the function sees it in the attempt that is repeated.

**Cost.** Fields in three messages of wire format 3. While full disks refuse deletes, a function whose later read meets an overdue record runs twice.

**Tests.** In `ReaderCatchUpScenarioTest`: `returnsNoOverdueHoldInSecondTableOfScan`, `returnsNoOverdueHoldToSecondReadOfTransaction` and `finishesTransactionOfTwoReadsWhileHoldsKeepBecomingOverdue`.
`returnsNoOverdueHoldToSecondReadOfSingleAttempt` is expected to fail.
