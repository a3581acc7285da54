# held-reads-exceed-memory-limit

**Open.** Found by an independent tester (a model), as part of `files-read-causes-memory-full`.

**How it showed.** One `getAll` of 1,000 evicted partitions took a reader to 310% of its limit.

**Cause.** `ColdReads` admits a read only when all of its partitions are resident together, and keeps those that have arrived. `ColdLoader.requestPartition` loads them whatever the memory.

**Fix.** None yet. Such partitions [no longer count as unevictable](evictable-records-count-as-full.md). A point read could answer its resident keys and omit the rest, but a comparison needs another way.

**Test.** The expected failure `EvictableMemoryScenarioTest.boundsMemoryOfHeldRead`.
