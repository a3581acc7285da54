# Each use of loading has a share of a reader's memory

## Problem

Reads, table scans, deferred writes, purges and checkpoints all load evicted partitions. Only their number was bounded, and they competed for the same 32 lookups and three scans.
One read took a reader to 310% of its limit, and three table scans stopped every lookup for writes and purges.

## The account

`Evictor` measures the records with their headers and indexes, the evicted hashes, and the deferred writes, including those of a restore. `LoadShares` counts a load from its start until a measurement includes it.

| Part | Share of the limit |
|---|---|
| Resident records | Evicted from 85%. From 100% puts slow down, and at 112.5% puts and the loads for writes stop. |
| Loads of each of the five uses, with the partitions that reads hold | 1/32 each, but at least one partition or bucket |
| A slice, and the scans of a restore | 1/16. Above 112.5%, slices with deferred writes are written one at a time. |
| Partitions that wait for purges | 1/8, within the first row |

Each use also has its own lookups and scans. Old versions, and the heap, have separate limits.

## The size of an evicted partition

| Option | Result |
|---|---|
| The bucket's mean | Wrong by any factor if sizes vary |
| The blocks in the file's index | Compressed, and at least one block |
| Four bits of the hash's entry | Takes them from the check of a reload, which would miss 1 error in 128 instead of 2,048 |
| The bucket's maximum | One partition of 16 MiB makes every lookup in its bucket count as that |
| **Exact from 16 KiB, and the bucket's maximum below** | An upper bound, for 16 bytes per large partition |

## Wrong guesses

- **That a share bounds what reads leave behind.** The hand passed a partition while its read held it, and came back only with the next whole pass. Random runs reached 133%. Above the limit, the end of each load now makes those buckets due again.
- **That a read should keep its resident partitions while it waits.** Two clients that read the same keys would keep all of them. A read holds only what it loads, and omits what has left meanwhile.
- **That recently read partitions may stay while a checkpoint can free others.** They took 14 of 24 random runs above 125%, with puts refused. Above the limit, a read keeps its partition only [after a bulk load](eviction-order.md).

## Measured

With the reproductions, on 4 shared CPUs, at `954a1de3` and at `baeedc5e`, which also has [the new order of eviction](eviction-order.md). All of them pass.

| Case | Before | After |
|---|---|---|
| One `getAll` of 200 MB, limit 64 MiB: highest use, and duration | 310%, 0.6 to 0.9 s | 97%, 1.0 to 2.1 s |
| Bulk load, limit 32 MiB: use at its end, and commits | 246%, 1,176 with `MEMORY_FULL` | 111%, 744 with only `OVERLOADED` |
| Restart after all holds have expired: highest use | 101% | 95% |
| Cold reads of 100 keys beside inserts, limit 16 MiB, 2 CPUs: reads/s | 320 to 370 | 120 |

The last row is a cost. A four times larger share did not change it. Recent inserts now stay until 95% or more, so the sweeps examine more, and checkpoints and their layers come twice as often.
Evicting inserts from 85% on gave 320 reads/s before the new order, which keeps recent writes on purpose.

## What remains
A single commit, partition or bucket can exceed any share, because replay must apply it and each share must admit one.
