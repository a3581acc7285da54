# A record stayed readable long after its expiry time

Report: expired-record-readable, from the project's own records ([expiry](expiry.md)).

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
  so that wait is removed. The test is `commitsResubmissionWhileAnotherShardHasNoReader`.

**What remains.** These commits are ordered before the expiry, as documented: one that reaches the log within about 2 s of the expiry time; the first copy from the holder of a
reservation, for which expiry waits so that long attempts do not starve; and any while the hold's shard alone has no reader. All reads return overdue records while the disks refuse deletes,
and so do `STALE` table scans.

**Cost.** While the log is down, even stale reads of such records wait. A backlog of expirations delays the start of a scan of any table. Behind millions of overdue records of one partition, even a short scan of it can take 10 s.
`ReaderProgress` and `ShardRefresh` have one more field.

**Tests.** `OverdueExpiryScenarioTest`: `answersReadsOfOverdueRecordOnlyAfterItsExpiry`, `answersScansWhileRecordsKeepBecomingOverdue`,
`returnsNoOverdueRecordAfterPauseOfReaders`, `abortsDelayedCommitThatReadRecordWhichIsNowOverdue`, `abortsCommitThatOutageDelaysUntilItsHoldIsOverdue` and `returnsNoOverdueRecordInTableScan`.
`abortsDelayedCommitWhileShardOfItsOverdueHoldHasNoReader` is expected to fail.
