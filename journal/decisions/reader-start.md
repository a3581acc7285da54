# A reader's start under peak load

## Problem

On 126 cores with 40M records, the first version of [checkpoint files](checkpoint-files.md) committed again 39 s after all nodes were killed, and loaded its records in 87 to 116 s.
One returning reader caused 30 s of refusals. Nothing had been profiled. A second run with profiles, thread samples and interface counters gave the causes below.
"Separate machines" means that cluster: three shards of two readers with 4 cores, and nine storage nodes with 2 cores, whose network is a tunnel on the same cores.

## Causes

| Cause | How it was found | Change | Gain by itself |
|---|---|---|---|
| The [warm-up](cold-start.md) saturated the storage nodes for 120 s. Their loop got 12% of a core, so it looked idle. | Thread samples: 50% waiting for a CPU | A node that sends over 4 MB/s is busy. | Not separated. A storage node sent 37 MB/s before, and 127 after all changes. |
| A storage node dropped file reads until its disk was open, and the reader waited for its timeout of 10 s. | Two of three readers received nothing for 12 s. | It answers that it lacks the file. | Up to 10 s, in `LateStripeScenarioTest` |
| The tables were fetched 512 KiB at a time, after all indexes. | They took 8 s with an idle reader. | Read-ahead, and indexes on demand | From 8.2 to 1.9 s for a returning reader |
| Scans waited until replay had caught up, while the store's thread idled. Every write was deferred, also those that its file included. | Profile | Scans overlap replay, and included writes are dropped. | On a busy host with 12M records, one run each: the full rate after 27 s instead of 31, and the first commit after 23 s instead of 19 |
| Lookups shared two threads with the scans. | Reading | A thread and a bound of 4 MiB in flight for each | Not measured |
| Deferred writes were 40% of the loop's replay, in two cache misses each. | Profile | They enter and leave their lists in groups of 64. | With the next row, the loop took 6.3 s instead of 9.7 to restore 4M records and 2.4 GB of log. |
| Each block created a Zstandard context, whose `cpuid` traps in a virtual machine. | Profile: 45% of the threads that decompress, 12% of the one that compresses | Contexts are pooled. | From 2.7 to 1.6 s of those threads in that restore |
| Insertion in hash order is quadratic, unless a table starts at its predecessor's size. A lookup, or the first bucket of a scan, defeated that. | Reading | A table also grows when an entry is 64 slots from its home. | Little at 12M records. By arithmetic 6 s of all shards' threads at 40M, and 54 s at 120M. |
| The rest of a truncated reply stopped the log's fetch window for a round trip. | Reading | The window holds 12 fetches, with 6 in flight as before. | From 34 to 28 round trips in `DistantLogScenarioTest`; 18 fetches took 29. |
| A loaded reader that was 200 ms behind ranked below a loading one, which then held reads for a second. After a pause of 60 ms, reads stayed there. | Reading | Any responsive loaded reader is preferred, and reads move back. | Shown in `ReaderCallsTest`. With all changes, a returning reader caused no refusal in one run. Two earlier runs had 30 and 40 s of them, the second with much steal time. |

`/ready`, `status --wait` and a rolling `restart` now wait for the load too. They had moved on to the other replica as soon as a reader served.

## Late checkpoints lengthen the replay

With those changes, one shard replayed 5.7 GB after the next restart, and the others 2.8 GB. Its checkpoint had fallen behind while one reader was down.

- A writer had one step of 1,025 records in the store's queue. Its work is about 0.2 ms, but its round trip on a busy reader takes several. The overdue writer copied about 220,000 records a second, and two replicas need 320,000 each.
  So one replica, or more records, could not keep the pace. A writer that is behind now has up to four steps in flight. The gain was not measured by itself.
- The tables started 13 s late, because their first writer was down. A takeover no longer waits for a reader that leaves the audit unanswered.

## How replay and the scans share the reader

| Option | First commit | Full rate |
|---|---|---|
| Replay first, as before | Earliest, and independent of the records | Latest: the phases add up, and every write is deferred. |
| Both without a bound | Up to twice as late with more records, by arithmetic | Earliest |
| **One byte of records per byte of the log, until the reader serves** | Independent of the records beyond about 40M | As without a bound, where the records are no larger than the log |

A loading reader held up to 4,096 reads for a second each, mostly until their timeout, and those filled the gateways' windows. It now holds 256, and refuses more as an overload.
At 120M records, the first 28 s after the first commit then had 675,000 commits instead of 124,000, in one run each. The load took longer in that run, which also had a slower host.

## Results

One run each. One host has 32 CPUs, two shards of two readers, and runs `scripts/benchmark restart`. Its times count from SIGKILL.

| One host | Before | 40M records | 120M, one storage node | Target |
|---|--:|--:|--:|--:|
| Commits/s before the kill | 159,000 | 171,000 | 218,000 | |
| JVM, from its own start | | 2.4 s | 3.0 s | |
| Then the tables; replay; records | | 2.2; 15.1; 22.3 s | 3.1; 15.4; 64 s | |
| Replayed log | | 2.2 GB | 2.1 GB | |
| First commit | 19.4 s | 19.0 s | 20.3 s | 8 s; 1.25 times that |
| Full rate | Not in 45 s | 27 s | Not in 55 s | 20 s |
| An empty reader: serves; is loaded | 10.2; 21.6 s | 13.4; 14.3 s | 16.6; 31.4 s | 20 s |

The limit of the first commit is about 5 s: 1.1 s for a JVM with its cache, 1 s for the tables, and 2.8 s for the conflict replay of 5M transactions. So an empty reader, with 7M, is at twice its limit, and the restart of all nodes at four times.

| Separate machines, from the start of the processes | Before | After, before the writer's changes and the two bounds above |
|---|--:|--:|
| Storage nodes have opened their disks | | 2 to 6 s |
| Tables | 10 to 23 s | 4 to 5 s |
| Two shards, with 2.8 GB of log after the changes: serve; are loaded | Loaded after 90 to 100 s | 18 to 23; 24 to 26 s |
| The shard with the late checkpoint, and so the first commit | | 27 s |
| Full rate | Not in 90 s | About 35 s |
| One returning reader at peak load serves | Not in 40 s | 28 s, with 4.7 GB of log |

There a reader receives 3.3 GB, and the storage nodes' CPUs can send it about 270 MB/s, so the limit of the load is 14 s.

A later run there had all changes, at 213,000 commits/s. After all nodes were killed, the first commit came after 15 s, and 90% of the rate after 32 s. The shard with 1.6 GB of log served 11 s after its start, and those with 3.7 GB after 20 to 23 s.
All were loaded after 19 to 22 s. The kill of one reader caused 34,000 refusals in 5 s, and the first 29 s of its restore none. Another 34,000 followed around the return of a gateway and the end of that restore, and were not attributed further.

## Wrong guesses

- The suspects of the earlier entry were a saturated event loop, and lookups that crowd out scans. On separate machines the loop was half idle, and waited for the storage nodes.
- The compiler's 4 to 4.7 us per commit were no deoptimization loop. A JVM compiles for about 10 s, which short runs divide by few commits. After the warm-up it takes 2 to 3% of a core, or 0.1 us per commit.
- Allocating a large frame at its full size, instead of doubling, should save 6% of the loop by the profile. Two alternating runs gave 6.1 and 6.6 s against 6.8 and 6.6, so it was dropped.
- The run at 120M records had not hung. One storage node needs 46 GB for it, and its three shared 80 GB, so the disk was very probably full. With one storage node the benchmark ends in 6 minutes.

## What stands in the way

- **The log to replay.** It is 0.85 to 1.85 intervals of 2 GB. Conflict replay is serial and takes 0.55 us per transaction, so 8 s to the first commit need an interval of about 0.7 GB.
  That triples the scans, the tables and the rewrites for the limit on layers. Replaying only the mutations up to the newest tables, with the verdicts in them, would save a quarter of the log on average. It was not built, because it changes rule 11.
- **All readers start at once.** On one host a reader alone replays 3.1 GB in 9 s, and four take 13 s for 2.2 GB. They end within 0.4 s of each other, so they share a limit, probably the one disk.
  On separate machines a storage node needs 1.1 cores per 100 MB/s, mostly in the kernel and the tunnel, and the readers' loops are 70% busy. Letting one replica of each shard go first would halve the bytes until the first commit.
- **Lookups slow the scans at 120M records,** from 15 s for the rest of the load to 33 and 48 s. A storage node reads files on one thread, in order of arrival, and a reader has 32 lookups of several layers in flight against 8 reads of scans.
  That is arithmetic, and not a profile. Try 8 lookups while scans run, and filters that spare a new partition its lookup.
- **A restore that loses a file starts again.** Replaced files are kept for the time of a load at 50 MB/s, but not on disks with less than a quarter of their capacity left. On disks of 8 GiB a returning reader lost a file after 12 s of its restore, probably for that reason, and served after 35 s instead of about 22. A longer load could restart repeatedly.
  The fix is to take the newer layers for the buckets that are not loaded, which needs another check of the digest for partitions that lookups have loaded.
- **A steady reader is no limit.** At 186,000 commits/s its loop was 41 to 46% busy, and its store's thread 24 to 27%. The largest items are the search of older generations for old snapshots (19% of the loop) and the checkpoint's scan (30% of the store's thread).
