# fence-tombstones-exceed-memory-limit

**Found by** an independent tester (a model) of the fences. No release had it.

**Symptom.** Calls that wrote nothing, each with its own key of 500 characters, took an empty reader to nine times its memory limit, and puts got `MEMORY_FULL`.

**Cause.** A full store admits a [fence](fence-removed-before-lifetime.md), which allocates a tombstone. The undo log bounded their number, but did not count their size.
I had estimated 60 s of refusals as small, for short keys and a large limit.

**Fix.** Such a tombstone counts toward the undo log instead of the records, so it takes only what old versions may. Only its index entries count as records.

**Cost.** Many refusals shorten the age of snapshots, as overwrites do.

**Test.** `RecordStoreTest.boundsTombstonesOfAbsentRecordsLikeOldVersions`.
