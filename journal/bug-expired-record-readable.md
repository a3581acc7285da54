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

**What remains.** A transaction that read the record in time, and whose commit an outage delays, still races with the delete, and may come first. It is then
ordered before the expiry, as documented. Table scans return overdue records, and so do all reads while the disks refuse deletes.

**Cost.** While the log is down, even stale reads of such records wait.

**Tests.** `OverdueExpiryScenarioTest`: `answersReadsOfOverdueRecordOnlyAfterItsExpiry`, `answersScansWhileRecordsKeepBecomingOverdue` and
`returnsNoOverdueRecordAfterPauseOfReaders`.
Its `abortsDelayedCommitThatReadRecordWhichIsNowOverdue` and `returnsNoOverdueRecordInTableScan` are expected to fail.
