# eviction-table-drop-never-finishes

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** While another, evicted table got writes, `table drop` deleted half of a small table and then nothing, and the table refused puts.

**Cause.** The drop scanned at one snapshot, and started again when that ended. Each pass loaded the evicted records of the buckets that it had emptied, so none reached a remaining record.

**Fix.** Each page has a snapshot of its own. One snapshot proved no more, because the gateways refuse the table's puts.

That alone emptied the table, but the scan that verified it took longer than the script waits. The readers' counts now replace that scan, unless they are missing or above 0.

**Cost.** The pages of different shards are no longer read at the same time.

**Tests.** `TablePagerTest`, and the reproduction in `checks`.
