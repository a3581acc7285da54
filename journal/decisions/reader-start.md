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
| The tables were fetched 512 KiB at a time, after all indexes. | They took 8 s with an idle reader. | Read-ahead, and indexes on demand | From 8.2 to 1.6 s for a returning reader |
| Scans waited until replay had caught up, while the store's thread idled. Every write was deferred, also those that its file included. | Profile | Scans overlap replay, and included writes are dropped. | On one host, from 9 s between the first commit and the full rate to 4 s |
| Lookups shared two threads with the scans. | Reading | A thread and a bound of 4 MiB in flight for each | Not measured |
| Deferred writes were 40% of the loop's replay, in two cache misses each. | Profile | They enter and leave their lists in groups of 64. | Not separated |
| Each block created a Zstandard context, whose `cpuid` traps in a virtual machine. | Profile: 45% of the threads that decompress, 12% of the one that compresses | Contexts are pooled. | From 2.7 to 1.6 s of those threads in the restore below |
| Insertion in hash order is quadratic, unless a table starts at its predecessor's size. A lookup, or the first bucket of a scan, defeated that. | Reading | A table also grows when an entry is 64 slots from its home. | Little at 12M records. By arithmetic 6 s of all shards' threads at 40M, and 54 s at 120M. |
| The rest of a truncated reply stopped the log's fetch window for a round trip. | Reading | The window holds 12 fetches, with 6 in flight as before. | From 34 to 28 round trips in `DistantLogScenarioTest`; 18 fetches took 29. |
| A loaded reader that was 200 ms behind ranked below a loading one, which then held reads for a second. After a pause of 60 ms, reads stayed there. | Reading | Any responsive loaded reader is preferred, and reads move back. | From 66 refused seconds in two runs to none in one; the second run's partner had lost half of its CPUs to steal time. |

`/ready`, `status --wait` and a rolling `restart` now wait for the load too. They had moved on to the other replica as soon as a reader served.

## Late checkpoints lengthen the replay

With those changes, one shard replayed 5.7 GB after the next restart, and the others 2.8 GB. Its checkpoint had fallen behind while one reader was down.

- A writer had one step of 1,025 records in the store's queue. Its work is 0.2 ms, but its round trip on a busy reader is 3 ms. That gave 340,000 records a second, and two replicas need 320,000 each.
  So one replica, or more records, could not keep the pace. A writer that is behind now has up to four steps in flight.
- The tables started 13 s late, because their first writer was down. A takeover no longer waits for a reader that leaves the audit unanswered.

## How replay and the scans share the reader

| Option | First commit | Full rate |
|---|---|---|
| Replay first, as before | Earliest, and independent of the records | Latest: the phases add up, and every write is deferred. |
| Both without a bound | Up to twice as late with more records, by arithmetic | Earliest |
| **One byte of records per byte of the log, until the reader serves** | Independent of the records beyond about 40M | As without a bound, where the records are no larger than the log |

RESULTS

## Wrong guesses

- The suspects of the earlier entry were a saturated event loop, and lookups that crowd out scans. On separate machines the loop was half idle, and waited for the storage nodes.
- The compiler's 4 to 4.7 us per commit were no deoptimization loop. A JVM compiles for about 10 s, which short runs divide by few commits. After the warm-up it takes 2 to 3% of a core, or 0.1 us per commit.
- Allocating a large frame at its full size, instead of doubling, should save 6% of the loop by the profile. Two alternating runs gave 6.1 and 6.6 s against 6.8 and 6.6, so it was dropped.
- A profiler that is attached to a running JVM blamed a tenth of the loop on the client table's probe. With the agent from the start, that was 2%.
