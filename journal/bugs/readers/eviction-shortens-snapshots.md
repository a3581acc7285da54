# eviction-shortens-snapshots

**Narrowed.** Found by a developer (a model), who built eviction.

**How it showed.** From 95% of a reader's memory limit, an open transaction could get `SNAPSHOT_TOO_OLD` long before the 33 s that a snapshot otherwise lasts. Inserts alone sufficed.

**Cause.** The files hold only the newest version of a record. So a reader that evicted a recently written partition ended all snapshots before the write.

**Fix.**

- An inserted record has no earlier version, so its partition is evicted without ending a snapshot. Only a refresh would miss it, because that searches by hash and loads nothing.
  `EvictedInserts` keeps the highest position for each of 2^20 hash slots, and a refresh that finds a later one aborts its attempt.
- A recently overwritten partition is evicted only if the shard's data exceeds the limit and a whole pass has not got below 96% otherwise, or above 112.5%. So data that fits keeps its snapshots as it did before eviction existed.

**What remains.** If the partitions that were overwritten within 33 s fill the memory, their eviction still ends the older snapshots. The reader can only drop them, or refuse puts until the snapshots have ended.
That would limit a shard to overwriting its memory limit once in 33 s, whether or not any old transaction is open. Keeping both needs old versions in the files, which is a new format.

**Tests.** `SnapshotEvictionScenarioTest`, with two tests that are expected to fail, `EvictionModelTest.evictsRecentInsertsWithoutHidingThemFromRefresh`, and two mutants.

**Cost.** 8 MiB of heap from the first such eviction. A refresh can abort for a hash collision, or for an evicted insert elsewhere in a partition that it has scanned.
