# reads-mass-expiry-fails-other-table-scans

**Open. Found by** an independent tester (a model) of reads. It is a cost of the fix of [expired-record-readable](bug-expired-record-readable.md), so 0.2.0 does not have it.

**Symptom.** While 4 million records expire at once, a scan of an unrelated table fails with `TIMEOUT`. A `STALE` scan does not wait.

**Cause.** A new table scan waits for the deletes of all overdue records, because a reader knows its earliest expiry time only across all tables.

**State.** A fix needs that time per table, and was not tried. The wait stays, because without it scans return overdue records.

**Test.** `OverdueExpiryScenarioTest.scansTableWhileRecordOfAnotherTableIsOverdue`, expected to fail.
