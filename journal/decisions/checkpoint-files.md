# Checkpoints are incremental files

## Problem

[Rolling checkpoints](rolling-checkpoints.md) rewrote every record into the log once per cycle: 215 bytes per commit at 40M records, and more as the data grew.
A restart read all of them before it answered one read, which took 70 s. [A reader's own files](shard-files.md) shortened that, but cost 18% of the on-sale's rate, so they were off.

The end state had to be one mechanism that is no slower than the old default.

## Where the changes come from

The options were compared by arithmetic, with the measurements of the two earlier entries. Only the last was built.

| Option | CPU per commit | Other effects |
|---|---|---|
| The plan: each replica sorts its mutations into local runs, merges them at a checkpoint's offset, and one uploads the result | 4.5 us on every replica, as measured, before the merge for the upload | A restart replays only 0.3 GB. But no trim is possible while the readers' disks are full or broken, and three formats exist: runs, savepoints and published files. |
| Unsorted local runs, sorted once at the checkpoint | About half of that | Lookups at a restart cannot use them, so the local copy gains nothing. |
| A set of dirty keys, and reads at the checkpoint's snapshot | A cache miss per write on every replica | The undo log would have to hold a whole checkpoint's duration, 130 MB/s at peak. |
| **Chosen:** the old verifying cursor, which now copies only records that are newer than the slice's last file | Nothing per put. A delete appends its key to a list. One replica examines each record once per checkpoint. | Readers need no disk. A restart replays up to two intervals. |

The memory already holds the newest version of each key in hash order. So nothing is sorted or merged, and the only compaction is a copy of all records of a slice.
The checks of the old writer carry over unchanged: the cursor verifies every record against the digest of the writes, and another replica confirms that digest before the upload.

The price is the target of 8 s for the first commit after all nodes fail. Replay alone takes longer. A shorter interval would buy it with more bytes per commit.

## Details that were decided

- **A manifest lists all layers of its slice,** and not only the new one. So the catalog does not depend on the order of the manifests, and a scan of the log still replaces lost anchors.
- **The first manifest of a generation wins, not the highest start.** Two readers may extend the same layers. If one replaces them and the other's manifest won later, it would name deleted files.
- **Generations do not overlap.** That gives `minUploadOffset` a simple rule, lets a full file join ranges after resharding, and makes intents unnecessary.
- **Files stay fuzzy.** A tombstone is written for a key that was deleted after the previous start and is absent when the cursor passes it. A key that is deleted behind the cursor waits for the next file.
  So the layers together equal exactly what the cursor saw, and the index stores that digest per bucket. Every load checks it.
- **The deleted keys may be lost.** Their lists have a limit and checksums. A bucket without its list is copied in full.
- **Compaction** comes when the layers have 1.5 to 2.5 times the records' size, or number 12 to 24. The limits vary by slice, or all slices would be rewritten in the same checkpoint.
- **A request makes every slice full,** which is how `checkpoint` still erases deleted values.
- **The tables' file keeps the verdicts of the previous interval.** Otherwise a restart just after a checkpoint would end every feed that lags.
- **Every restore is lazy.** It uses the deferred writes and lookups that were built for local files, with the storage nodes as the disk. A reader that runs out of memory for deferred writes pauses its replay.

## Measured

On 32 quiet CPUs. The first version completed each checkpoint within half an interval, and hashed each record twice.

| `baseline`, 4,096 clients, three alternating runs | 1,000 commits/s | Cold p99, ms | Store thread, us per commit | Storage loop, us per commit |
|---|---|---|---|---|
| Rolling checkpoints | 232, 236, 250 | 20, 23, 18 | 6.2, 5.9, 5.7 | 5.5, 5.2, 5.0 |
| First version | 205, 214, 232 | 31, 30, 28 | 6.9, 6.5, 6.4 | 4.8, 4.5, 4.4 |

The store's thread limits that benchmark, and the scan took its share in bursts. So a checkpoint now takes 0.85 intervals where the disks have room, and the cursor reuses its hashes.
With both, three more alternating runs gave 234, 201 and 226 thousand commits/s against 223, 251 and 206, and a cold p99 of 25, 35 and 27 ms against 24, 19 and 32.
That is within the noise. The store's thread still takes 0.4 us more per commit, and the objective was met in one run against two.

One run of `scripts/benchmark restart` with the first version, at 40M records and 159,000 commits/s:

| Measure | Before | Target | Result |
|---|--:|--:|--:|
| Checkpoint bytes per commit, over 40 s and so with little compaction | 215 | 170 | 79 |
| All nodes killed: first commit | 70 s | 8 s | 19 s |
| The same: full rate | | 20 s | Not within 45 s: 1,000 to 4,000 commits/s for 10 s, and then a third of the rate |
| A new reader: serves; has all records | 51 s | 20 s | 10 s; 22 s |

On separate machines, with three shards of 14M records and the load still running, the first commit came 39 s after all nodes were killed.
The rate then stayed at 10 to 25% until the records were loaded, 65 to 100 s after replay began. One returning reader caused 30 s of refusals. The audit passed.
A run at 120M records did not end within its time limit. [A reader's start under peak load](reader-start.md) has the causes of all three, and the later results.

## Wrong guesses

- **Hedged reads tripled the load of slow disks,** because a queue looked like a failure. A read is now hedged only if its node has been silent.
- **The reserve assumed that files spread evenly.** One large partition is one file on one stripe, which filled that stripe for good. An independent test found it. Each stripe now reserves twice the largest file.
- The lists of deleted keys were first pruned for any manifest that equalled the catalog's. A late duplicate would have moved the rows under an open cursor, which could then miss a tombstone. Review found it. Only the winning offset prunes now.

## What remains

- **The scan grows with the data,** although the bytes do not. A highest version per index page would let it skip cold partitions, but then another check must find records that an index has lost.
- **The limit on layers** rewrites a slice that never changes once in 12 to 24 checkpoints. Merging only its newer layers needs the deleted keys since an older start.
- **A file is built in memory,** so a reader needs room for the compressed copy of its largest bucket.
- **[Eviction](eviction.md)** has since reused the lookups. It needed neither filters nor a merge of the old layers with memory.
