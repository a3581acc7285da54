# full-reader-never-purges

Found by an independent tester (a model) as [a growing lag of purges](../../measurements/eviction-with-procedures.md#leads). A developer (a model) showed that it can be permanent.

**How it showed.** Expiring records, one per partition, filled a reader with the hashes and due times of its evicted partitions. After all had expired, none was purged, and the shard refused puts with `MEMORY_FULL` for good.
No scan returned the records, so no user could delete them. Beside a large partition that filled the memory, the feed never reported the expiry of an evicted record.

**Regression** of [eviction-waits-for-purges](eviction-waits-for-purges.md), which loads due partitions only into memory below the limit.

**Fix.** While unevictable data exceeds the limit, puts are refused anyway, so those loads slow no commit. They may then use the eighth of the limit that due partitions already had, minus the dirty partitions.
If the dirty ones use it up, a checkpoint starts. Further loads wait until the hand has counted the previous ones.

Above 112.5% of the limit, as after it was lowered, only one bucket keeps its due partitions at a time, so purges are slower. With the tests' limit halved they still end, and the reader grows by half of that limit meanwhile. Those runs take minutes, and are not in the suite.
Keeping all of them there was tried: it was 1.8 times as fast, but took the reader to 145%, because each replica's purges also make the other load partitions.

**Cost.** Such a reader uses more memory, up to a quarter of its limit with two replicas in the test, and may write checkpoints back to back while purges leave other records in their partitions. Nothing changes below the limit.

**Tests.** `FullMemoryPurgeScenarioTest`, the mutants `full-reader-purges-nothing` and `full-reader-purges-without-bound`, and the reproduction of this name.
In that, none of 176,000 records was purged in 200 s before, and all of 179,000 within about 20 s of their expiry now.
