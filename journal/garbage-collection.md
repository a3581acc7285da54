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
