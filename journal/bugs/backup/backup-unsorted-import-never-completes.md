# backup-unsorted-import-never-completes

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** With a reader limit of 32 MiB, an import of 200,000 records in random order of their 4,000 partitions failed with `MEMORY_FULL` at every repeat. The same file, sorted by partition, was imported at once.
Since [evictable-records-count-as-full](../readers/evictable-records-count-as-full.md), it gets `OVERLOADED` instead, which it retries. One run on a saturated machine had not finished after 580 s.

**Cause.** `BulkWriter` reads the keys of 16 batches at a time. In an unsorted file these touch nearly all partitions, which the reader must then load and hold together. What limits the speed now has not been traced.

**Test.** None: the simulator does not run the import tool, and on real processes only a timed test could show it.
