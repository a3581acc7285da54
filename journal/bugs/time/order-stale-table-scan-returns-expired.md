# order-stale-table-scan-returns-expired

**Found by** an independent tester (a model), on real processes.

**Symptom.** A `STALE` table scan returned a hold 3 s after its expiry, after a pause of its gateway or while the reader was cut off from the log.

**Cause.** Only a scan with a barrier looked for overdue records.

**Fix.** Every first page does, unless the gateway has finished no round for 1 s. Its snapshot includes all readers' reports: a shard that has already purged
a record says nothing about a lagging shard's earlier snapshot. Stale key reads now take the time of any recent round, and no longer only of a periodic one, which could finish after theirs.

**Cost.** A `STALE` table scan waits for a lagging reader while its gateway reaches the log.

**Test.** `StaleExpiryScenarioTest`.
