# wrong-reload-is-silent

Found by an independent tester (a model), by reading and at class level. No trigger is known.

**How it showed.** After a load that returned nothing, a sold seat read as absent. The digests count evicted records from memory, so replicas agreed, and a delta passed its check.
No read checked that its partition was in memory either (`read-does-not-assert-residency`).

**Cause.** `ColdPartitions` accepted whatever the files returned.

**Fix.** These checks are always on, and each ends the incarnation before a read sees the result.

| Where | Check |
|---|---|
| `PartitionLoad`, `EvictedBucket` | A lookup returns a record, and its records have 11 bits of the digest that they had at their eviction. The bits are unused ones of the stored hash, so they cost no memory. |
| `RecordTotals` | When a bucket is whole again, all 64 bits of its digest match. |
| `RecordWriter` | A reloaded version is at most the horizon, and equals that of a record that is already there. |
| `ColdReads` | Every partition of a point read, comparison or partition scan is resident when it is submitted. |
| `DeletedKeys` | A delta on a base below the discarded deletes becomes a full copy. |
| `OperationQueue` | Only the owner's thread submits or waits. |

The check of whole buckets alone would not do: under a steady load most buckets never become whole. A whole digest for each partition would double the 8 bytes that an evicted one takes.

**Tests.** `EvictionModelTest.rejectsLoadWithoutRecords`, `rejectsLoadOfOtherValue`, `rejectsLoadOfLaterVersion`, `rejectsScanThatLacksRecords` and `lacksDeletedKeysBelowDiscardedSnapshot`, and `StoreOwnerTest`.

**Cost.** A lookup hashes each value once more. A lookup of wrong records passes its own check once in 2,048 times.
