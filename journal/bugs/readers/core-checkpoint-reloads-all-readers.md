# core-checkpoint-reloads-all-readers

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a backlog of writes to evicted partitions, nearly every `sealstore checkpoint` made both readers of a shard load it again, at almost the same time. Hundreds of commits got `MEMORY_FULL` meanwhile.

**Cause.** A deferred write was applied only to the files that precede it, because the digests and sizes need the record that it replaces. A requested checkpoint deletes replaced files at once, and a reader that missed one discarded its whole state.
Each reader has deferred writes in the slices that the other has just replaced.

**Fix.** The reader scans that bucket from the newest files, and takes only the records whose version precedes the start of the lost base (`BucketBases`). Those are exactly the evicted records that no write has replaced.
What then remains in the bucket's evicted totals belongs to the replaced records. It is subtracted as a whole, and the deferred writes find them absent. `EvictedTotals` keeps those totals per table, in 24 bytes for each table of a bucket.
A partition without a deferred write needs no scan, and a lookup whose files were replaced starts again at once. A restore that loses its files still starts again.

**Rejected: a lease on the base.** It must yield on full disks and for `checkpoint --erase`, so the reload would have remained for those, and every deletion would wait for the slowest reader.

**Cost.** If a record was replaced, this reader's snapshots before the last such write end, and it reports only the verdicts' digest for the offsets before it. The scan of such a bucket is checked only by the next comparison of digests.

**Tests.** `ColdWriteScenarioTest`: `keepsStateAfterCheckpointWithDeferredWrite` and the three tests of records that only deleted files had, which replace `EvictionScenarioTest.reloadsIfFilesOfDeferredWriteAreDeleted`. `eviction_model.pml` has the rule.
