# later-table-or-read-returns-overdue-record

**Found by** an independent tester (a model) of reads.

**Symptom.** After an outage, `scanTables` returned holds that had expired 5 s before the call, in every table but its first. So did `runReadOnly` if the hold was not its first read.

**Causes.** The first request fixes the snapshot, and named only its own table. A later read waited for the hold's delete, and then returned the hold from the snapshot.

**Fix.** A scan's first request names all of its tables. The gateway marks the reply to a later read that has an overdue record. If that record existed and was overdue at the call's first barrier,
an attempt without writes is repeated, with the cause `SNAPSHOT_TOO_OLD` (`OverdueRecords`). An attempt with writes conflicts if the read was tracked. That first fix missed `getSnapshotView()`, so such an attempt is now repeated too. The tester's script then returned no hold in 6 rounds.

Repeating for any overdue record would starve while deletes stay late. Delaying every snapshot until no table is overdue would let one backlog stop all reads.

**The last attempt.** `beginTransaction` still returned the hold. A read of a last attempt now validates such records, and fails with `SNAPSHOT_TOO_OLD` if one has been deleted (`ExpiryValidation`). If the read is tracked, a commit would have conflicted. [One stopped reader](../client-failover/single-attempts-fail-while-one-reader-is-down.md) is enough to cause such failures.
Two other designs were rejected by reasoning. Failing without the validation would stop these reads for as long as full disks refuse deletes. Moving the attempt to a later snapshot needs no failure,
but cannot cover untracked reads, and would have to restart every concurrent read and partial scan in the code on which serializability depends.

**What remains.** The function sees the hold in the attempt that is repeated. A hold that becomes overdue after the call's first barrier is returned by any snapshot before its delete, also in a later attempt.

**Cost.** Fields in three messages of wire format 3. While full disks refuse deletes, a function whose later read meets an overdue record runs twice.
While deletes stay over 1 s late and a range always has an overdue record, every single attempt fails that does not read that range first.

**Tests.** In `ReaderCatchUpScenarioTest`: `returnsNoOverdueHoldInSecondTableOfScan`, `returnsNoOverdueHoldToSecondReadOfTransaction`, `finishesTransactionOfTwoReadsWhileHoldsKeepBecomingOverdue`,
`commitsNothingOnUntrackedReadOfOverdueHold`, `returnsNoOverdueHoldToSecondReadOfSingleAttempt` and `answersSecondReadOfSingleAttemptWhileDisksRefuseDeletes`.
As an expected failure, the last but one demanded an absent hold. It now demands the refusal, and an absent hold in the next transaction.
