# replay-expiry-queue-leak

**Found by** an independent tester (a model) of replay and the readers, who also suspected that `HashIndex` never shrinks.

**Symptom.** Holds that were deleted and put again with one fixed expiry time leaked 14 bytes per put, until every put failed with `MEMORY_FULL`. Deleting all records freed nothing.

**Cause.** An element of `ExpiryQueue` counted as live while any record had its locator and time, so duplicates stayed. Only insertions dropped stale elements, and a full reader gets none.
The suspicion was right too: the hash tables kept their largest size, which counts against the limit.

**Fix.** An element also holds 24 bits of a hash of its record's version, in bits of the locator that the index ignores, so only the newest element of a record is live.
`RecordStore.reclaimMemory` drops stale elements, and shrinks the hash tables that removals have left under a quarter full. A table keeps its size while its entries
are clustered, as in the middle of a deletion in scan order. An emptied store returns to its initial size.

**Cost.** An overwrite that keeps the expiry time now inserts an element too.

**Test.** `ExpiryQueueTest.needsNoMoreMemoryWhenRecordsReturnToSameExpiryTime` and `freesQueueAndHashTablesOfDeletedRecordsWithoutFurtherWrite`.
