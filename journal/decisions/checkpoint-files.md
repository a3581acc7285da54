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
| **Chosen:** the old verifying cursor, which now copies only records that are newer than the slice's last file | Nothing per put. A delete appends its key to a list. One replica examines each record once per checkpoint. | Readers need no disk. A restart replays up to 1.5 intervals. |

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

## Wrong guesses

- The lists of deleted keys were first pruned for any manifest that equalled the catalog's. A late duplicate would have moved the rows under an open cursor, which could then miss a tombstone. Review found it. Only the winning offset prunes now.

## What remains

- **The scan grows with the data,** although the bytes do not. A highest version per index page would let it skip cold partitions, but then another check must find records that an index has lost.
- **The limit on layers** rewrites a slice that never changes once in 12 to 24 checkpoints. Merging only its newer layers needs the deleted keys since an older start.
- **A file is built in memory,** so a reader needs room for the compressed copy of its largest bucket.
- **Eviction** can reuse the lookups. It needs filters, and a full file that merges the old layers with memory.
