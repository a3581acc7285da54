# reads-table-scan-starves-on-new-overdue-records

**Found by** an independent tester (a model) of the core. It is a regression of the fix of [expired-record-readable](bug-expired-record-readable.md).

**Symptom.** `export` timed out while clients kept writing records with a past expiry time into its table, or while holds expired and only the fifth reader of a shard ran.

**Causes.** A new table scan waits for a report without overdue records. Each such write was overdue until the next sweep, so no report was free of them.
And the fifth reader swept 4 s late, so the wait outlasted the gateway's timeout, and each repeat began with a later bound.

**Fix.** A reader remembers the time through which it last emptied each expiry queue, and counts a record that has arrived since as expiring then (`SweepProgress`). A record that returns
from a failed round takes its earlier time back. The delays of a shard's readers now span at most 3 s, however many they are.

That time does not pass the log time of the last applied batch. Without this bound, a reader that had been cut off returned a hold that had expired meanwhile
(`DelayedPurchaseScenarioTest.sellsNothingOnOverdueHoldThatReadersHaveJustReplayed`).

Letting a reader drop its delay once its own deletes commit was not built: two readers that race in every round would send the loser's partitions through reservations for good.

**Cost.** For about 1 s after its commit, reads can return a record that was written with a past expiry time. With over four readers per shard, their sweeps of a backlog collide sooner.

**Tests.** `OverdueExpiryScenarioTest.scansTableWhileRecordsAreWrittenWithPastExpiryTime` and `scansTableOfExpiringRecordsWhileOnlyLastOfManyReadersRuns`.
