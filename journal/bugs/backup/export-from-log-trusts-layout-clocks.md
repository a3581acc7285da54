# export-from-log-trusts-layout-clocks

**Found by** an independent tester (a model), on real processes. A regression of [the fix for overdue records](export-from-log-returns-expired-records.md).

**Symptom.** With the clocks of two layout servers ahead by an hour, `export --from-log` succeeded without any of ten live holds.

**Cause.** It omitted the records that were overdue at the manifest's time, which comes from the layout servers. Only the storage nodes' clocks decide expiry.

**Fix.** Before its backup, the export reads the clocks as a round of the barrier does: the (F+1)th highest of a stripe, and for a single replica no later than the median with its reference clocks.
It takes the lowest result of all stripes, and omits nothing if a stripe has no F+1 replies. The time must precede the backup's end, or it could hide a record that was renewed in between.

**Cost.** One round trip per stripe. With a slow clock beside a down replica, the file can have overdue records, with their expiry times.

**Test.** `ExportOutageTest.keepsLiveRecordWhileLayoutClocksAreAhead`, and the reproduction of this name.
