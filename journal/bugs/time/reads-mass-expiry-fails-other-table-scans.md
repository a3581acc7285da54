# reads-mass-expiry-fails-other-table-scans

**Found by** an independent tester (a model) of reads. It is a cost of the fix of [expired-record-readable](expired-record-readable.md), so 0.2.0 does not have it.

**Symptom.** While 4 million records expire at once, a scan of an unrelated table fails with `TIMEOUT`. A `STALE` scan does not wait.

**Cause.** A new table scan waits for the deletes of all overdue records, because a reader knows its earliest expiry time only across all tables.

**Fix.** A reader has one expiry queue for each of 256 groups of tables (`TableExpiryQueues`), and reports the earliest time of each. A scan waits only for its own group.
The sweep takes from the queues in turn. The tester's proposal, a mask of the tables that have expiring records, would have left a table of holds waiting behind the other table's backlog.

A queue per table would be exact, but nothing limits the number of tables, and each queue takes a page, a lookup per poll and a row in each report.

**What remains.** The scan of a table that has the backlog, or shares its group, still waits, because it would return overdue records otherwise.

**Cost.** Up to 1 MiB per reader, and 12 bytes per group with expiring records in each `ReaderProgress`.

**Tests.** `OverdueExpiryScenarioTest.scansTableWhileRecordOfAnotherTableIsOverdue` and `scansTableWithOverdueRecordBehindBacklogOfAnotherTable`.
