# A record stayed readable long after its expiry time

Report: expired-record-readable, from the project's own records ([expiry](expiry.md)).

**How it showed.** After an outage, or behind a backlog of expirations, a purchase read an overdue hold and committed.

**Cause.** Expiry is a later delete, and reads ignored expiry times.

**Fix.** A reader refuses reads, partition scans and comparisons of a live record that expired over 1 s ago, so the client repeats them. It deletes that
record in its next round, ahead of any backlog. Returning the record as absent would make a read depend on a clock, and replay cannot abort the purchase,
because only the record's shard knows the expiry time.

**What remains.** A transaction that read the record in time, and whose commit an outage delays, still races with the delete, and may come first. It is then
ordered before the expiry, as documented. Table scans return overdue records, and so do all reads while the disks refuse deletes.

**Cost.** While the log is down, even stale reads of such records wait.

**Test.** `OverdueExpiryScenarioTest.answersReadsOfOverdueRecordOnlyAfterItsExpiry`.
