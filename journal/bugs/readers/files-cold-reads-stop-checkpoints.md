# files-cold-reads-stop-checkpoints

Found by an independent tester (a model).

**How it showed.** While 16 threads read evicted partitions, no checkpoint completed, and after 30 s every put got `MEMORY_FULL`.

**Cause.** `ColdLoader` started a lookup for a deferred write only below 32 open lookups, and counted those of reads. A checkpoint waits for its deferred writes.

**Fix.** Lookups for deferred writes and purges have their own count, and do not queue behind those of reads.

**Test.** `ColdLoadScenarioTest.appliesDeferredWriteBeforeQueuedLookupsOfReads`. The reproduction passes.

**Cost.** Up to 63 more lookups share the storage nodes with the 32 of reads.
