# The collector and the heap

## Problem

The baseline ran its nodes on ZGC, for its short pauses. Its gateways and readers took 5,000-32,000 page faults a second
under load. ZGC's heap is shared memory, which got no transparent huge pages, and it keeps touching new pages. On these
virtual machines the first touch of a page is very expensive, because the host must supply it too.

## Options

`onsale`, scale 0.1, closed loop, on three 8-core virtual machines. Each ran all three options, in a different order,
with idle-priority spinners that lowered every figure. Commits/s, and server CPU per commit:

| Collector | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| ZGC | 46,856, 71 us | 43,137, 86 us | 46,219, 76 us |
| Serial, 12 MB young generation, to stay in the cache | 56,681, 59 us | 47,345, 72 us | 41,271, 85 us |
| G1, 48 MB young generation | 62,251, 49 us | 61,173, 52 us | 58,006, 54 us |

G1 is 25-40% faster than ZGC here. The parallel collector had pauses with a p99 of 42 ms; see `transport.md`.

The first comparison of G1 with ZGC, on a 32-core machine, had shown nothing: 96k, 117k, 107k against 27k, 82k, 142k
commits/s. Those runs followed the host's load, not the collector.

## Tuning G1

These followed from heap sizes, GC logs and profiles. Their gains were too small to measure one by one in that noise.
Together, the collector's threads went from 5-14% of a core in a reader and 4-7% in a storage node to under 2%.

| Observation | Change |
|---|---|
| A reader's heap grew to 3.6 GB for 0.8 GB of data, and the new pages were first touched inside pauses | `GCTimeRatio=4`, and a heap that never shrinks |
| With a limit of 16 GiB, a storage node's heap reached 7 GB of garbage during a bulk load | A limit of 3 GiB; records are off the heap |
| Each generation of the conflict table was copied two or three times before it was old | Evicted generations are reused, and objects are promoted after one collection |
| The storage cache of 32 MB made every entry survive | 4 MB, so entries die young. The page cache serves the rest. |
| Pauses took 3-5 ms however little survived, five times a second in a gateway | A young generation of 128 MB |

## What remains

For 20-40 s after a start, a cluster is about 25% slower: the JIT compiler is still at work, and the undo log, the
replay tables and the page cache touch their memory for the first time.

## Nineteen nodes on one machine

At 200,000 commits/s on a new 32-core virtual machine, readers paused for 60 to 90 ms on average and up to 230 ms, and
runs fell into overload at random. The first guess was that 23 collector threads per node wait for busy CPUs. Two threads
changed nothing. In the bad runs the collector's time was system time, and so was that of the storage nodes' writes, at
10 to 13 us per commit instead of 3.

The cause was the machine: its host supplies each page on first use. Touching 112 GiB took 836 s of system time, 7 s per
GiB. After that (`scripts/touch-memory`), pauses were 3 to 9 ms on average. Earlier figures from new machines include
this cost wherever a heap or the page cache grew.

Then, at 267,000 commits/s with 8 gateways and 8 readers, one run of 8 s each:

| Young generation, collector threads | Pauses of all gateways | Pauses of all readers | Median of the seconds' cold p99 |
|---|---|---|---|
| 128 MB, 23 | 76 of 3.8 ms | 66 of 4.5 ms, at most 16 | 27 ms |
| 320 MB, 4, promotion at once | 24 of 4.2 ms | 24 of 5.2 ms, at most 11 | 29 ms |
| 640 MB, 2 | 12 of 4.5 ms | 13 of 7.9 ms, at most 22 | 27 ms |

The rows also differed slightly in their pacing. A pause hardly depends on the size, so 320 MB pauses a third as long in
total and was chosen, but no gain in the p99 is shown.

| Also tried | Result |
|---|---|
| ZGC for the load generator | 22 us of user time per commit instead of 16, in one run that page faults disturbed |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, because a reader's first checkpoint makes it recompile its loop | Less than half the compiler time, but about 20% more user time in gateways, readers and clients (one run each, busy machine) |

Left: a checkpoint's snapshot keeps every generation of the replay tables from being reused, so the writing replica
allocates and copies them all once more.
