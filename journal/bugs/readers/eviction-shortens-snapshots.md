# eviction-shortens-snapshots

**Narrowed.** Found by a developer (a model), who built eviction.

**How it showed.** From 95% of a reader's memory limit, an open transaction could get `SNAPSHOT_TOO_OLD` long before the 33 s that a snapshot otherwise lasts. Inserts alone sufficed.

**Cause.** The files hold only the newest version of a record. So a reader that evicted a recently written partition ended all snapshots before the write.

**Fix.**

- An inserted record has no earlier version, so its partition is evicted without ending a snapshot. Only a refresh would miss it, because that searches by hash and loads nothing.
  `EvictedInserts` keeps the highest position for each of 2^20 hash slots, and a refresh that finds a later one aborts its attempt.
- A recently overwritten partition is evicted only if the shard's data exceeds the limit and a whole pass has not got below 96% otherwise, or above 112.5%. So data that fits keeps its snapshots as it did before eviction existed.
- While recent inserts filled the memory, that still evicted every overwritten partition, even one of 200 bytes. An independent tester (a model) saw it [in an audit](../../measurements/independent-audit-0.5.0.md), after a bulk load.
  The sweeps now count the partitions that stay only for snapshots, and evict them only while they exceed a 32nd of the memory. The test is `keepsSnapshotAfterOneOverwriteDuringBulkLoad`.
  A larger share was not tried: it must fit between the 95% at which checkpoints come sooner and the 100% at which puts slow down. The audit's workload on readers of 10 MiB still ends snapshots. 120 further seeds of `MemoryPressureRun` passed.

**What remains.** If the partitions that were overwritten within 33 s exceed that share of a full memory, their eviction still ends the older snapshots. The reader can only drop them, or refuse puts until the snapshots have ended.
That would limit a shard to overwriting its memory limit once in 33 s, whether or not any old transaction is open. Keeping both needs old versions in the files, which is a new format.

**Tests.** `SnapshotEvictionScenarioTest`, with two tests that are expected to fail, `EvictionModelTest.evictsRecentInsertsWithoutHidingThemFromRefresh`, and two mutants.

**Cost.** 3% of a full memory can stay with overwritten partitions, and 8 MiB of heap from the first eviction of a recent insert. A refresh can abort for a hash collision, or for an evicted insert elsewhere in a partition that it has scanned.
