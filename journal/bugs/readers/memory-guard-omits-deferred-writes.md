# memory-guard-omits-deferred-writes

Found by an independent tester (a model), at class level.

**How it showed.** Deferring 272 MB of writes to evicted partitions added nothing to the figure by which a reader stops before the kernel kills its process.

**Cause.** `MemoryGuard` and `ShardLoader` counted only the record store.

**Fix.** Both use `ShardState.getMemoryBytes`, which adds the evicted hashes and the deferred writes.

**Test.** `ColdLoadScenarioTest.stopsReaderWhoseDeferredWritesOutgrowItsMachine`.
