# reads-table-scan-starves-on-new-overdue-records

**Found by** an independent tester (a model) of the core. It is a regression of the fix of [expired-record-readable](expired-record-readable.md).

**Symptom.** `export` timed out while clients kept writing records with a past expiry time into its table, or while holds expired and only the fifth reader of a shard ran.

**Causes.** A new table scan waits for a report without overdue records. Each such write was overdue until the next sweep, so no report was free of them.
And the fifth reader swept 4 s late, so the wait outlasted the gateway's timeout, and each repeat began with a later bound.

**Fix.** A record enters its expiry queue with a due time, which is its expiry time or, if later, a time shortly before its commit (`RecordStore.setMinDueMillis`). The delays of a shard's readers now span at most 3 s, however many they are.

That time does not pass the log time of the last applied batch. Without this bound, a reader that had been cut off returned a hold that had expired meanwhile
(`DelayedPurchaseScenarioTest.sellsNothingOnOverdueHoldThatReadersHaveJustReplayed`).

While commits have no time, because clocks disagree, that bound stood still and scans starved again. A reader then takes it from a read barrier (`ReplayTimeBound`). An idle log starves nothing: its next record is overdue at once, and the later ones are not.

**The first fix passed its test by chance.** It kept one time per queue, through which the reader had last emptied it, and lowered that when a record returned from a failed round.
The second reader took the same records as the first and lost, so its time stayed behind for up to 17 s. In 5 of 12 seeds a scan exceeded the test's 3 s, and one timed out after 10 s. A new timer changed the test's random numbers, which showed it.
With due times the second reader waits for the first, and all 60 scans took at most 43 ms.

Letting a reader drop its delay once its own deletes commit was not built: two readers that race in every round would send the loser's partitions through reservations for good.

**Cost.** For about 1 s after its commit, reads can return a record that was written with a past expiry time. Each reader that is down delays its delete too. With over four readers per shard, their sweeps of a backlog collide sooner.

**Tests.** `PastExpiryTimeScenarioTest`, and in `OverdueExpiryScenarioTest` `scansTableWhileRecordsAreWrittenWithPastExpiryTime` and `scansTableOfExpiringRecordsWhileOnlyLastOfManyReadersRuns`.
