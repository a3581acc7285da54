# What a restarted reader loads first

## Problem

After a power loss of all servers at [full size](../measurements/full-size-0.5.0.md), the first commit took 34 s, and 90% of the rate 62 s. Most of that was 4.6 GB of log, which checkpoints now bound to 1.2 GB.
With that bound the first commit is early, and the full rate waits for the records: 14M for each reader.

The profiles used one cold reader of three shards on 4 busy CPUs, which it shared with its storage node. It had TLS, 5.5M records, and 1.2 GB of log with expiring holds and idempotent payments.

| Finding | Figure |
|---|---|
| A reader receives no payload of other shards. | Headers are 30% of the log and its own fragments 22%. |
| The store's thread limits the load. | 0.5 us per record and 2 s per GB of log. Twice that explains the phases at full size. |
| The loop limits the replay. | 2.8 s for that log without any scan, of which 1.9 s are the replayer and 0.4 s copies of frames |
| The JIT compiler is the largest consumer. | 12 of 27 s of CPU time. See [its entry](compiler-time.md). |

## Changes

### Each replica loads another part first

In the steady state each of two replicas answers half of the reads, yet both loaded the same buckets in the same order. Until the end, a read then needed a lookup as often at one as at the other.
Now replica i of n scans the i-th part of its shard first. While several replicas serve and load, a gateway cuts the shard at those parts, as it does when the shard count changes, and prefers the replica of a read's part.
Both sides derive the parts from the topology. No message changed, and a wrong guess, as during a rolling upgrade, costs only a lookup.

`scripts/benchmark restart` on a quiet host of 32 CPUs, alternating. It had two shards of two readers, two storage nodes, 26M records, `create-cache`, at most 1.27 GB to replay, and 220,000 visits/s with expiring holds and idempotent payments. Times count from SIGKILL.

| | One order | One part each |
|---|---|---|
| First commit, s | 9.3, 8.9, 8.6 | 8.5, 8.3, 8.7 |
| 1,000 commits in second 12, of 150 | 43, 43, 58 | 132, 101, 110 |
| 90% of the rate, s | 19, 20, 18 | 16, 16, 17 |
| The last reader is loaded, s after its JVM's start | 15.5, 14.9, 15.5 | 15.2, 14.6, 15.4 |
| Refusals/s over the run | 80,225, 76,153, 75,024 | 62,739, 65,753, 67,186 |
| Timeouts | 30,363, 648, 562 | 376, 4,884, 783 |

All audits passed. Meanwhile a read of keys in both parts takes two calls. That host had spare CPUs, so a reader of 4 cores may load its second part more slowly under this earlier load.

### The tables first, and cheaper records

- No scan starts before the tables, for which replay waits.
- A file is in key order, so a record usually follows the last one of its tree. It is appended to the last leaf after one comparison, and the records of a partition share one hash of their prefix.
- The store's thread decodes a scan's step. The loop did that before, and the store read the same bytes again.

One reader without replay, four alternating runs:

| s | Before | After |
|---|---|---|
| Tables, after the search | 1.67, 1.52, 1.43, 1.64 | 0.71, 0.69, 1.30, 0.68 |
| CPU time of the store's thread | 2.6, 2.4, 2.4, 2.6 | 1.8, 2.0, 2.1, 2.2 |
| CPU time of the loop | 1.7, 1.6, 1.7, 1.8 | 1.1, 1.3, 1.4, 1.2 |
| All records, after the search | 3.85, 3.44, 3.61, 3.78 | 3.15, 3.40, 4.63, 3.56 |

The third run spent 3 s in page faults. With the 1.2 GB of replay, **the elapsed time did not improve** on those saturated CPUs: the reader served after 9.9, 9.5 and 9.8 s before, and 10.4, 10.0 and 8.9 s after.
The change is kept for its CPU time, which is the limit where records outweigh the log. The three parts were not measured apart, except that the order alone took the tables from 1.3 to 0.6 s.

## Not adopted

| Option | Result |
|---|---|
| A smaller share for scans during replay | With 1, 2, 4 and 100 bytes of log per byte of records, the reader served after 8.3, 7.7, 7.0 and 5.8 s, and was loaded after 7.7, 8.0, 8.8 and 9.2 s, in one run each. The full rate is the harder target, so the share stays at 1. |
| Compressed replies to fetches | Zstandard saves a third at 420 MB/s. By arithmetic that costs a storage node two thirds of what the sending saves, and only for a third of a restart's bytes. Not built. |
| Replay only the mutations below the newest tables | By arithmetic it saves 1.5 s on average and 2.5 s at most, at an interval of 0.65 GB. It saves no header, because those hold the sort keys. It changes rule 11, and must handle split commits, archived verdicts and restore fences at a new starting point. Not built. |
| One replica of each shard replays first | The full rate needs both. Not built. |
| `sun.misc.Unsafe` for the store's memory | The store's thread took 3.8 and 3.9 s instead of 4.3 and 4.6, partly because the compiler does not inline every access to a `MemorySegment`. It is still [deprecated for removal](reader-state.md). |
| A later warm-up for storage nodes | A node that is idle for a second before the restores starts one, but ends it at once. The reader then took 7.2, 7.5 and 7.4 s after its search, against 7.4, 6.8 and 7.9 s without any. |

## Wrong guesses

- The received bytes looked like the limit. They are half of the log, and the CPU times explain the phases without them.
- The storage node's warm-up seemed to double the restore. It was that of the idle sequencer, on the same CPUs. Nodes that share a small host should set `SEALSTORE_WARM_UP=false`.

## What stands in the way

- **The store's thread,** at 0.35 us per record. Its profile is flat: a quarter is the key index, with its cache misses and growth, and a fifth the records that cannot be appended. A second thread needs an allocator and a key index of its own.
- **The tables** are one file on one stripe, which all readers fetch at once while their code is cold: 2 to 3 s at full size. One file for each table would use three stripes, but changes the manifest.
- **The loop waited for the store** for up to 9% of a restore, because checks of the memory flushed its queue. They [no longer do](file-loading.md).
- **A loaded replica gets all reads** until the other one is loaded too, although that one holds its own part.
