# backup-unsorted-import-never-completes

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a reader limit of 32 MiB, an import of 200,000 records in random order of their 4,000 partitions failed with `MEMORY_FULL` at every repeat. The same file, sorted by partition, was imported at once.
After [evictable-records-count-as-full](../readers/evictable-records-count-as-full.md), it got `OVERLOADED` instead, and one run on a saturated machine had not finished after 580 s.

**Cause.** A write makes its whole partition resident and dirty until the next checkpoint. The 4 MiB that `BulkWriter` has in flight touch nearly all partitions of an unsorted file, so the readers loaded and checkpointed all data for every few MiB of input.

**Fix.** `PartitionGrouper` delays each record that returns to an earlier partition, in up to 512 MiB or a quarter of the heap, and passes those on by partition. A new partition needs no load, so sorted input is not delayed.
A larger file loads each partition about once for every 512 MiB instead of every 4 MiB. A full sort was rejected, because it needs a temporary copy of the data, or a second pass that standard input does not allow.

**Cost.** That heap, and 16 MiB for the hashes of the earlier partitions. Records of different partitions commit in another order than that of their lines, as they could before.

**Test.** `PartitionGrouperTest` counts the returns to a partition.
