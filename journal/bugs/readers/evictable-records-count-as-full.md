# evictable-records-count-as-full

Found by independent testers (models), as `files-memory-full-never-ends` and `files-read-causes-memory-full`.

**How it showed.** After a bulk load of partitions with long keys, an idle shard refused every put with `MEMORY_FULL`, for good. One `getAll` of evicted partitions caused the same for 1 to 3 s.

**Cause.** `Evictor` took for unevictable whatever a pass had neither freed nor counted as dirty. That included partition headers, partitions that a read held, and buckets that the pass had skipped.
A reader in that state asks for no checkpoint, and the refusals stop the log's growth, so none came.

**Fix.** A sweep reports whether its bucket has a partition of a system table or one that is too large. Only the records of those buckets, and the evicted hashes, count against the limit (`KeptPartitions`).
The buckets share their allocators, so each gets the store's size in proportion to its resident records. The error shrinks as the other partitions leave. Dirty partitions count their headers too.

**Tests.** `EvictableMemoryScenarioTest`. Both reproductions pass.
