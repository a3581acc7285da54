# Readers evict whole partitions

## Problem

Every record had to stay in a reader's memory, and a full reader made its shard refuse all puts. [Checkpoint files](checkpoint-files.md) already held every record,
and a starting reader already loaded single partitions from them. Eviction had to reuse that path, cost nothing while everything fits, and change no verdict and no digest.

## The unit

The options were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Single records, as in the original plan | A write must work without the old value. So digests become sums of writes, sizes and quotas become estimates, deletes need lasting tombstones, and every scan and condition merges two tiers. |
| Buckets | Trivial bookkeeping, but the hash spreads any working set over all 4,096. |
| Partitions, with a Bloom filter per file | Every new order is a new partition. At 1% false positives and 12 layers, an eighth of the orders would wait for a storage node. |
| **Partitions, with the exact set of evicted hashes** | 8 bytes per evicted partition, and no lookup for a new one. A resident partition is exactly what it would be without eviction, so no read path changes. |

The price is that a cold write needs a lookup too, and that a partition above 16 MiB stays. So do the 256 partitions of idempotency keys, which are never cold.

## Rules

- **A partition is clean** if it has no version, and no entry in the list of deleted keys, above the start of its slice. Files are fuzzy up to their manifest, so the manifest's offset is not enough.
- **Totals stay logical.** Eviction moves a record's hash into a per-bucket sum. A delta's cursor counts that sum as visited, and a full copy's does not, so a full file that lacks an evicted record fails its digest.
- **A full file loads its slice,** at the checkpoint's pace, and then copies it as before. A merge of old layers with memory would have been a second writer with checks of its own. A slice is therefore at most an eighth of the limit.
- **A late write corrects the digests** from its offset on. An audit waits up to 100 ms for that, and then compares only verdicts, as if the other replica were down.
- **A bucket keeps its older files** while a deferred write precedes the newer manifest. If those are deleted first, it [takes the newer ones](../bugs/readers/core-checkpoint-reloads-all-readers.md). At first it restored again, on the wrong guess that the totals need each old value.
- **Expiry** needs the earliest time of each evicted partition. A minimum per bucket was rejected: with steady expiries, every bucket would always be due.
- **A table scan** loads buckets just ahead of itself. They are evicted first, or one scan would turn the CLOCK hand fast enough to displace the working set.

[The order of eviction](eviction-order.md) has since replaced the first three rows.

| Use of the limit | Action |
|---|---|
| 85% | Evict old partitions without a recent read |
| 90% | Also those that were read |
| 95% | Also recently written ones, which raises the horizon. Start a checkpoint early. |
| 100 to 112.5% | Gateways refuse a growing share as `OVERLOADED`, if a checkpoint would help, and otherwise all puts as `MEMORY_FULL` |
| Above | Deferred writes stay deferred until a checkpoint needs them |

## Wrong guesses

- **That pausing replay bounds cold writes.** One commit that deletes a key in every partition makes all of them dirty, and a paused reader never sees the manifest that would clean them.
  So the writes wait in their compact form, and each slice of the next checkpoint loads, publishes and evicts its own. A restart does the same, or it would run out of memory at every attempt.
- **That young inserts could be evicted without ending snapshots.** Reads allow it, but a refresh searches by key hash and would miss them.
- **That a known manifest means a clean partition.** Before the first checkpoint is complete, a restart replays the whole log although it knows later files. Review found it, and a scenario covers it.
- **`MEMORY_FULL` at 125% of the limit.** The slowdown takes a few heartbeats to reach the gateways, and a bulk load into 90 MiB failed at once. Now only a pass that finds nothing to free, or 30 s without relief, counts as full.
- **An audit that waits for deferred writes.** One reader without access to the files made each audit of its peer take a second, and so stopped the checkpoints of both.

## Measured

`scripts/benchmark eviction`, on 8 busy CPUs with one shard, 6M records and a limit of 90 MiB. The machine's noise exceeds the difference of the rates.

| | In memory | With eviction |
|---|--:|--:|
| `onsale` on 200,000 records, commits/s | 36,700 | 46,300 |
| Read over HTTP at 75% load, p50 and p99, ms | 3.0, 6.1 | 5.2, 11.3 |

The load took 26 s, and its highest sample was 137% of the limit.
A cold read took about 2 ms more than a resident one at the median. **The targets at 120M records were not measured:** 90% of the rate in memory, and a p99 of 5 ms for a cold read.

On real processes with 600,000 records and a limit of 24 MiB, `checkpoint`, a backup, a second shard and a restore into the same limit all kept the table sizes, and the audit passed after the restore.

## What remains

- **A lookup reads a block of each layer,** because files have no filters. A blind write to a cold partition costs such a lookup on every replica.
- **A restart, a table scan and a full file read every evicted record.** Storing the totals and hashes in the files would spare a restart that. No checkpoint is written until it has ended.
- **A slice that never changes is still rewritten** once in 12 to 24 checkpoints, now through the memory.
- **Under a flood of cold writes, audits compare only verdicts.** The cursor still checks each file against the writer's own digest.
