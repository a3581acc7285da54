# full-reader-refuses-overwrites

**Found in** the project's own records ([reader-state.md](../../decisions/reader-state.md)).

**How it showed.** One of a shard's two readers exceeds its memory limit. An overwrite with a value of the same size fails with `MEMORY_FULL`, although the other reader has no limit.

**Cause.** A gateway refuses every put into a shard that has a full reader. It holds no records, so it cannot tell which puts add memory.

**State.** Open. Admitting puts while any reader has memory would let the full one grow until it stops, which costs the shard its tolerance. Admitting
only those that do not grow needs the old sizes from a reader, and a conflict check on them. Both are reasoned, and neither is built.
The refusal is what [the manual](../../../docs/operations.md#reader-memory) promises (C27), and the remedy is a feature, so this stays a stated limit.

**Test.** `SpaceLimitScenarioTest.overwritesRecordWhileOneReaderOfItsShardIsFull`, expected to fail.
