# full-reader-refuses-overwrites

**Found in** the project's own records ([reader-state.md](../../decisions/reader-state.md)).

**How it showed.** One of a shard's two readers exceeds its memory limit. An overwrite with a value of the same size fails with `MEMORY_FULL`, although the other reader has no limit.

**Cause.** A gateway refuses every put into a shard that has a full reader. It holds no records, so it cannot tell which puts add memory.

**State.** Fixed by [eviction](../../decisions/eviction.md): the reader drops cold partitions instead. The refusal remains for what cannot be evicted, as the known issue `large-partitions-stay-in-memory`.

**Test.** `SpaceLimitScenarioTest.overwritesRecordWhileOneReaderOfItsShardLacksMemory`.
