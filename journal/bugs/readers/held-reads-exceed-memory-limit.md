# held-reads-exceed-memory-limit

Found by an independent tester (a model), as part of `files-read-causes-memory-full`.

**How it showed.** One `getAll` of 1,000 evicted partitions took a reader to 310% of its limit. One commit with a write into each of many evicted partitions did the same.

**Cause.** `ColdReads` admitted a read only when all of its partitions were resident together. No load but those for purges was bounded in bytes, and the size of an evicted partition was unknown.

**Fix.** Each use of loading has [a share of the memory](../../decisions/reader-memory-shares.md). A read takes as many of its missing partitions as the reads' share has room for.
It then answers the resident keys and omits the others, which every client already asks for again at the same snapshot. A comparison stops at its first missing partition, and returns to the queue.

**Tests.** `EvictableMemoryScenarioTest.boundsMemoryOfHeldRead` and `boundsMemoryOfHeldComparison`, `ColdWriteScenarioTest.boundsMemoryOfLoadsForWrites`, `MemoryPressureRunTest`, and three mutants.

**Cost.** A read of over 1/32 of the limit takes several round trips. An evicted partition of 16 KiB or more takes 16 more bytes.
