# A record stayed readable long after its expiry time

Report: expired-record-readable, from the project's own records ([expiry](../../decisions/expiry.md)).

**How it showed.** After an outage, or behind a backlog of expirations, a purchase read an overdue hold and committed.

**Cause.** Expiry is a later delete, and reads ignored expiry times.

**Fix.** A reader refuses reads, partition scans and comparisons of a live record that expired over 1 s ago, so the client repeats them. It deletes that
record in its next round, ahead of any backlog. Returning the record as absent would make a read depend on a clock, and replay cannot abort the purchase,
because only the record's shard knows the expiry time.

**Two bugs of that fix,** which an independent tester (a model) found:

- core-scan-starves-on-overdue-records. While deletes ran over 1 s late, as at a shard's third reader or on slow disks, each repeat of a scan met new overdue rows and was
  refused forever. A scan now waits at the reader, and only for the rows that were overdue when it first ran (`OverdueReads`).
- core-overdue-record-after-pause. A resumed reader judged its queued reads by the time before its pause. They now wait for the next round of clock readings, for at most 1 s.

**Delayed commits.** A purchase that read its hold in time, and whose commit an outage delayed, still raced with the delete. Readers now report their earliest expiry
time. While it is overdue, the gateway asks every shard about the reads of a resubmission or of a record with an old snapshot, just before its batch, and waits until none
is overdue (`OverdueGuard`). Replay then finds the conflict, so no verdict or stored format changes. The alternative was that clients send the earliest expiry time of their reads.
The gateway's clock would then abort transactions, even where the readers cannot delete the record and keep returning it.

**Table scans.** All pages have the first one's snapshot, so a reader cannot wait for a delete in a later page. The gateway delays the first page until no shard has a record that was overdue at its arrival.

**Two bugs of these fixes,** which an independent tester (a model) of reads found:

- reads-table-scan-skips-silent-shard. The gateway ignored a shard whose readers did not answer, so a scan that arrived during their outage returned what had become overdue in it. It now waits for every shard.
  The test is `returnsNoOverdueRecordInTableScanThatArrivesDuringPauseOfReaders`.
- reads-lost-shard-blocks-other-resubmissions. Resubmissions waited for a shard without a reader, and so timed out even if they had read only other shards. A key's hash does not show its shard,
  so that wait was removed, and later restored for the shards that were read. The test is `commitsResubmissionWhileAnotherShardHasNoReader`.

**Four more ways around the check,** the last two found by reading while the first two were fixed:

- The hold's shard alone had no reader. A `CommitRequest` now has the buckets that it read, so a delayed commit waits for exactly those shards, unless a last report at or after its snapshot shows nothing overdue.
  The gateway could not derive them: it knows the shards of ranges and of written keys only. The test is `abortsDelayedCommitWhileShardOfItsOverdueHoldHasNoReader`.
- The first copy under a reservation was exempt even after its lease. The filter now returns such a record if the gateway has marked it, which it does only where it would otherwise check.
  The test is `abortsDelayedCommitOfFormerHolderOfReservation`.
- A batch that was already formed repeated its request for an offset through a whole outage. It now returns to the queue (`Append.tryWithdraw`). The test is `abortsCommitThatAwaitsOffsetUntilItsHoldIsOverdue`.
- A gateway that heard no reader took every snapshot above the last that it knew for recent. The test is `withholdsDelayedCommitAtGatewayThatHearsNoReader`.

**What no check can change.** These commits are ordered before the delete, and nobody can have seen the record absent before them:

- One whose request for an offset left the gateway within about 2 s of the expiry time. A pause can follow any last check, and replay cannot repeat it, because only one shard knows the time.
- One within the lease of its reservation, for which expiry waits. Otherwise no attempt could commit that reads a section in which a hold expires during each attempt (`commitsLongAttemptOfHolderOfReservationWithinItsLease`).

All reads return overdue records while the disks refuse deletes, and so do `STALE` table scans.

**Cost.** While the log is down, even stale reads of such records wait. A backlog of expirations delays the start of a scan of [its table](reads-mass-expiry-fails-other-table-scans.md). Behind millions of overdue records of one partition, even a short scan of it can take 10 s.
A delayed commit that read a shard without a reader can time out, even if it read no expiring record.
`ReaderProgress`, `ShardRefresh` and `CommitRequest` have one more field.

**Tests.** In `OverdueExpiryScenarioTest` and `DelayedPurchaseScenarioTest`: `answersReadsOfOverdueRecordOnlyAfterItsExpiry`, `answersScansWhileRecordsKeepBecomingOverdue`,
`returnsNoOverdueRecordAfterPauseOfReaders`, `abortsDelayedCommitThatReadRecordWhichIsNowOverdue`, `abortsCommitThatOutageDelaysUntilItsHoldIsOverdue` and `returnsNoOverdueRecordInTableScan`.

## With log time

Three cases remained, which an independent reviewer (a model) found in the manual. In each, the record is still present at the newest snapshot that the gateway can get.
Reporting it as absent would let a purchase commit after a read had shown its hold gone. So one rule replaces the three exceptions: **a reply with an overdue record is never returned.**

| Case | Cause | Now |
|---|---|---|
| Under a pin | A record counted as overdue only while log time was behind. | Readers report the age of the oldest pin, and other reads and table scans wait until it has ended, for at most 1 s. The holder's call began before its pin, so nothing is overdue for it. |
| Disks that refuse a tick, or a lagging standby | The gateway returned the record. | The read or validation is refused: with `DISK_FULL`, or at a standby until the expiry is copied. |
| A cut-off gateway | It had no time, and checked nothing. | It extends its last round by its monotonic clock. That estimate never reaches a reply or the log, so a wrong one only delays or refuses a read. |

A table scan cannot wait in the last two cases, and some idempotency key is nearly always overdue. Refusing all scans would stop an export when it is needed most.
So the first page returns the call's time, the client sends it with the later pages, and only a page with an overdue row is refused.

**Cost.** In those states, a read or scan that meets an overdue record fails, where it used to answer. That includes `STALE` reads of single holds at a standby whose primary is down, until its promotion.
`ReaderProgress` and `TableScanReply` have one more varint. Below cluster version 6, or with an older Java client, only the first page of a scan is checked, and no read waits for a pin.

**A wrong guess.** The check was undone for a standby's table scans, so that `export` would work while the primary is down. But [`export` never runs at a standby](../../measurements/attacks-on-last-expiry-and-standby-fixes.md),
so the check is back, and `refusesOnlyScanOfTableWithOverdueRecord` covers a standby again. Omitting the rows instead would return a state that no position had.

**Not covered.** A read with a bare `atPosition` returns the state at that position, with whatever a pin or full disks kept there. It carries no time of a call. Waiting in the first read instead would delay every HTTP read behind any slow holder. `returnsNoOverdueRecordAtPosition` is expected to fail.

**Tests.** `StoppedLogTimeScenarioTest`, and `returnsNoPinnedHoldAfterItsExpiryTime` and the two tests after it in `GatewayExpiryScenarioTest`. `PunctualityOracle` no longer exempts pins and full disks.
It then found that a scan trusted the due time of a pinned record that was written after its expiry (`returnsNoPinnedHoldThatWasOverdueAtItsWriteInTableScan`).
Three tests that asserted the former answer now assert the refusal. The model has the search `rule13_scan_ignores_pin`.
