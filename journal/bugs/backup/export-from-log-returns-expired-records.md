# export-from-log-returns-expired-records

**Found by** an independent tester (a model), on real processes.

**Symptom.** In an idle cluster whose shard had no reader, `export --from-log` wrote a hold that had expired 12 s before.

**Cause.** The replay hides records by log time. That stands still without commits unless the shard's reader requests a tick, and also on disks that refuse ticks.

**Fix.** The export also omits the records that were overdue when it began, [by the storage nodes' clocks](export-from-log-trusts-layout-clocks.md). A refusal, as of a table scan, would block the export in the outages for which it is needed, and full disks take no tick.

**Cost.** A feed that continues such an export delivers the `DELETE` of a record that the file lacks.

**Test.** `ExportOutageTest.omitsOverdueRecordThatLogTimeHasNotReached`.
