# Lookups, scans and the loop of a loading reader

## Problem

At [full size](../measurements/full-size-0.5.0.md), six readers together made 9,400 lookups/s, which is 32 each at a round trip of 20 ms. A lookup read a block of every layer, also for a new partition, and shorter intervals raise the mean from 5 layers to 9.
Later restarts there showed two more limits.

| Phase | Rate | What the machines did |
|---|---|---|
| Replay beside the scans | 130 to 190 MB/s of log | The loop used 66% of a core at 130 MB/s, so about 200 MB/s is its limit. Replies had their full size, and the storage nodes were a third to two thirds idle. |
| Scans after the replay | 0.3 to 0.7M records/s | The reader had one or two idle cores, and the storage nodes one. Some of those lost 20 to 40% of a core to their hosts. |

## A filter in each file

| Option | Result |
|---|---|
| A Bloom filter per file | 1% of false positives in each of 24 layers. It cannot tell whether a partition that is a block's key starts in the block before. |
| The exact hashes | 8 bytes per partition and layer |
| **16 bits of each further partition of a block** | 0.15% per layer, and 0.6% more bytes. The index already names every other block of a partition. |

The filter is a skippable Zstandard frame after the index, so a backup stays readable for versions 4 and 5. A reader keeps 128 MiB of filters, and reads further files without theirs.
A partition that no layer has becomes resident within its read, which then takes none of the 256 slots of waiting reads.

With 400,000 records of the on-sale's shape in 10 layers, on one thread:

| | Before | After |
|---|--:|--:|
| Bytes for a new partition | 119,138 | 39 |
| For a hold or a payment | 113,399 | 19,405 |
| For a section of 500 seats, which every layer has | 168,543 | 167,600 |

## Other changes, each by itself

"Simulated" is the load of 20,000 records from three stripes, with steps of 2 KiB, in the simulator's time: with a round trip of 20 ms; with up to 10 ms for each read of a disk.

| Change | Before | After |
|---|---|---|
| The merge keeps the leading cursor out of the heap; ns per record of those 10 layers | 251, 273 | 233, 221 |
| And compares 16 cached bytes of the sort key. Equal hashes do not prove equal prefixes, so cursors compare those once. | 233, 221 | 187, 179 |
| Up to 256 lookups in flight while they fit 4 MiB, for reads and for deferred writes; round trips for 2,000 small partitions | At least 63, by arithmetic | Under 30, and 16 for writes |
| Each layer reads ahead by its share of the bytes; simulated, ms | 2,130; 3,140 | 2,040; 3,180 |
| Concurrent scans are in different slices; simulated | 2,130; 3,420 | 2,040; 3,180 |
| A read goes to the replica with the fewest pending bytes; simulated | 2,040; 3,180 | 2,040; 2,760 |
| 8 MiB of a restore's scans in flight instead of 4, from two stripes on; simulated | 2,040; 2,760 | 1,230; 2,670 |
| 10 scans instead of 5 after the replay; simulated | 1,230; 2,670 | 1,080; 2,560 |
| Three checks of the memory no longer wait for the store; s until a reader serves, with 0.76 GB of log on 4 CPUs | 6.8, 6.2, 5.4 | 5.6, 4.9, 5.2 |

On contended CPUs those checks had blocked the loop for 18% of its busy time. The two slowest runs before that change also spent more time in page faults. The guard of the memory now acts up to 50 ms later.

**On one host with one storage node, the filter, the merge and the order of the scans did not shorten a load** of 12M records and its log: 8.9, 8.9, 8.6, 8.0 and 8.1 s against 8.8, 8.4, 7.4, 8.8 and 9.1 before. The store's thread and the compiler limit it there.
The thread that decodes took 3.1 to 3.3 s instead of 3.3 to 3.9. Under traffic, a restore's lookups get a quarter of their bytes in flight. They read 280, 180 and 150 MB instead of 400, 400 and 260, with no clear change of the load's duration.

Ten scans overshot a small memory limit by more than half in `EvictionScenarioTest`, so a reader near its limit keeps to five.
The choice by pending bytes costs page cache: three storage nodes read 10 to 38% more from their disks. The larger window puts more bytes ahead of commits while readers load.

## Not adopted

| Option | Result |
|---|---|
| `O_DIRECT` for the reads of scans | The guess was that the kernel's read-ahead of 8 MiB brings each file into the cache of all three replicas. For two readers they read only 495 MB of files with about 440. Direct reads took 840 MB from the disks instead of the 680 with the choice by pending bytes, and saved 0.1 s of CPU time. |
| A second thread that decodes | 8.3, 9.0 and 8.8 s against 8.9, 8.9 and 8.6. |
| Larger replies to fetches during an outage | The guess was that a trickle of appends shrinks them to an eighth. The storage nodes had no appends, and sent 1 MiB each. |

## What stands in the way

- **A returning reader at full size** took 52 s in one run with these changes, without starting again. Its host took 0.9 to 2 of its 4 cores for 26 s, in which it replayed 150,000 to 300,000 commits/s against the cluster's 160,000.
  Afterwards it replayed about 290,000, with 1.2 cores idle. In that run's restart of all servers, the readers were loaded after 19 to 26 s, against 25 to 40 s in a run on other machines before the filter.
- **The loop's replay.** A fifth of it searched older generations of the conflict table, for the old snapshots of an overloaded cluster. Deferring writes took 13%. A returning reader gains only what that rate exceeds the log's 105 MB/s.
- **Data beyond memory is limited by dirty partitions, not by lookups.** With memory for 42% of the records, one host committed 9,400 and 8,600/s, against 7,900 and 8,100 before, at 1,100 lookups/s of whole sections.
  The reader was at 138% of its limit, and the gateway refused for the checkpoint. One write keeps 500 seats in memory until the next checkpoint. With memory for 68%, there were under 100 lookups/s and 60,000 to 68,000 commits/s, against 66,000 to 71,000 before.
- **A large partition is in most layers,** so the lookup of 500 seats still reads 168 kB. Smaller blocks in deltas would lower that.

## Rules of version 0.5.0

A loading reader serves before it is complete. While no loaded replica answers, it gets the reads of the buckets that it loads first, which differ among replicas. It refuses them once 256 wait.
