# The CPU time of the JIT compiler

## Problem

The largest item of a commit's CPU time in the setup `baseline` is not in the product's code. One run on 14 CPUs, with 6,144 clients, 10 s of warm-up and 175,000 commits/s:

| us per commit | Loops and workers | Their system time | Disk threads | JIT compiler |
|---|--:|--:|--:|--:|
| 3 gateways | 7.6 | 2.9 | | 0.9 |
| Sequencer and layout servers | 2.2 | 0.9 | | 1.1 |
| 3 storage nodes | 3.7 | 2.0 | 3.8 | 3.5 |
| 2 readers | 14.1 | 1.4 | | 4.0 |
| Generator | 10.4 | 0.9 | | 0.3 |

No thread was above 67% on average, and 10.6 of the 14 CPUs were busy. The best seconds had about 218,000 commits/s with 3,072 and with 6,144 clients. So no single thread is the limit, and the compiler is a sixth of the sum.
A warm-up of 25 s did not lower that share: code that runs once per group or timer reaches the optimizing compiler only after 15 to 60 s, and a reader's first checkpoint discards much of its code.

A restart pays the same. At full size, the compiler took 41 and 49% of the CPU time of a storage node and a reader in seconds 2 to 6, and 42 and 23% in seconds 2 to 14.

By async-profiler's `comptask`, up to a quarter of the optimizing compiler's time went into `MethodType`, `StackMapGenerator` and the like. Composing the codecs makes those hot for half a second, and they are then first in the queue.

## Method

Each of the three nodes of a role ran other options in one cluster on 4 CPUs of a busy machine, under `onsale` at 40,000 to 60,000 commits/s. They see the same noise, and equal options differed by about 3% in the loop's time and 15% in the compiler's.
Each row is one run. "Steady" is the user time per received message of gateways and readers, after 20 to 25 s.

| Options | Compiler's time against the default | Steady |
|---|---|---|
| `InlineSmallCode=1000`, instead of 2,500 | 8 to 23% less | 2% less |
| **That, and no optimizing compiler for class loading and class generation** | 20 to 30% less; 10 to 32% less in a restart | Unchanged |
| That, with `InlineSmallCode=500` | A further 10% less | 5 to 8% more |
| That, without loop unrolling, peeling and range check elimination | Within the noise | Up to 2% more |
| That, with `MinInlineFrequencyRatio=0.1` and `TypeProfileLevel=0` | Within the noise | Within the noise |
| `FreqInlineSize=120` | 18 to 30% less | 5 to 8% more |
| No traps and no type speculation, with `InlineSmallCode=1000` | 20% less | 20 to 30% more |
| `InlineSmallCode=500`, `MaxInlineLevel=6` | 30% less | 35% more in readers |
| `Tier4BackEdgeThreshold=1000000`, which avoids nearly all on-stack replacements, 4 to 8% of the optimizing compiler's time | Within the noise | Within the noise |
| Huge pages for `malloc`; `UseAVX=2`; longer prefetches for allocations; regions of 32 MB with larger cards | Unchanged | Within the noise, or worse |
| The parallel collector | Unchanged | 0 to 9% less. Not adopted, for [its pauses](garbage-collection.md#options). |

## Decision

The second row, for servers. Everything that saves more also makes the code slower before a warm-up.
`CompileCommand` can exclude a method only from both compilers, so the launcher gives those classes a node limit of 1: the optimizing compiler gives up at once, and the method keeps the code of the first.

The first list named single classes, and most of the work moved to their callers, which inlined them. `dontinline` stopped that, but delayed the main thread by 0.1 to 0.2 s.
So the list now has whole packages, except the classes that execute method handles. Two runs with the final options, in which the nodes swapped them:

| CPU seconds of a node | Default | Final options |
|---|---|---|
| Optimizing compiler, until a new cluster serves | 2.1, 2.2 | 0.7, 0.7 |
| Both compilers, in a restart: reader | 8.6, 8.3, 8.6 | 6.6, 6.4, 5.4 |
| Storage node | 6.1, 5.7, 5.7 | 3.8, 3.6, 3.5 |
| Gateway | 3.9, 3.9, 3.9 | 2.2, 2.2, 2.2 |
| All other threads of a reader, in that restart | 12.1, 11.1, 10.7 | 12.4, 12.8, 11.0 |
| Steady: a gateway's user time per message, us | 1.51, 1.89, 1.83 | 1.53, 1.58, 1.80 |

In the last two rows, the runs had different amounts of work. The first run has the first value of the default and the first two of the final options.

On a quiet machine, `547e982c` alternated without and with the options: setup `baseline`, 3,072 clients, 10 s of warm-up. All six runs met the objective and passed their audit.

| | Without | With |
|---|---|---|
| Servers' compiler threads, us per commit | 4.6, 5.9, 6.5 | 2.8, 3.4, 3.2 |
| Server CPU per commit, us | 41.8, 44.1, 48.5 | 38.9, 44.4, 41.9 |
| CPU seconds of the whole run, with start and load | 471, 452, 465 | 431, 438, 432 |
| 1,000 commits/s | 204, 195, 181 | 213, 190, 201 |

The compiler's time and the run's total fall by more than the noise. **A gain in throughput is not shown.**

## What it costs

I had taken the compiled code to be as fast as before. **After a [warm-up](cold-start.md#the-warm-up), a gateway takes about 5% more user time,** in two runs. The likely cause is that more methods are then compiled before their callers.

| `InlineSmallCode` | 2,500 | 1,600 | 1,000 |
|---|---|---|---|
| Compiler's time in the warm-up, s: first run, in which 2,500 has no other option either | 63 to 65 | | 44 to 48 |
| Second run | 54, 58 | 47, 48 | 38, 39 |
| Gateway, us per message: first run | 1.68 | | 1.75, 1.80 |
| Second run | 1.97 | 2.02 | 2.08 |
| Reader, us per message: first run | 8.1 | | 8.2, and 8.9 with a checkpoint |
| Second run | 10.1 with a checkpoint | 9.2 | 9.6 |

That is 1 to 2% of the servers' CPU time on one host, and at full size 2% of one of a gateway's three cores. It is accepted, because a restart is five times its limit and its readers are short of CPU.
`SEALSTORE_JAVA_OPTIONS=-XX:InlineSmallCode=2500` reverses it. The node limits affect no code that runs for a request.

## What failed

- **A codec on arrays.** The codec is 18% of a gateway's loop, and a reader's first checkpoint discards it, because stored formats use another subclass of `ByteBuf`. So all fields went through two final classes with a buffer of 4 or 8 KiB.
  Gateways took 5% **more** user time. A microbenchmark of the on-sale's messages agreed: 48 ns instead of 42 to write one, and 65 to read it either way. Netty's checks had cost almost nothing. In the gateway, the same code takes over twice as long, presumably for cache misses.
- **Sharing the codecs of nested records and of equal versions** shortened `prepareCodecs` from 312, 355 and 383 ms to 306, 301 and 295. The rest is the JDK's generation of a class for each shape of method handle.

## What stands in the way

The target was 1.5 times the throughput on 14 CPUs, and it is missed. In the six runs above, about 11 CPUs were busy, the gateways' loops 74 to 78% of the time, and the readers' two threads 66 to 72%.
So a third more would exhaust the CPUs, the gateways and nearly the readers together, and all must become cheaper at once.

- **The profiles are flat.** No method of a gateway, a storage node or the sequencer has over 5% of its samples, apart from the kernel's wake-ups.
- **A storage node's cost follows the rounds, not the bytes.** Decoding, merging, validating and copying entries are a quarter of its loop. Its log thread sleeps five times per group, for two writes and two fsyncs, and [the second pair](storage-damage.md) is what detects a truncated log.
- **Fewer rounds cost as much latency as they save,** [on one host](gateway-batches.md#packets-and-other-options) and [at full size](sequencer-packets.md#what-was-measured).

These are the rates per second of `da972806` at full size, at 255,000 commits/s, over 60 s of one run:

| Node | Messages received | Socket writes | MB sent | Event batches |
|---|--:|--:|--:|--:|
| Sequencer | 12,900 | 10,900 | 8 | 1,200 |
| Storage node | 2,700 to 4,000 | 900 to 3,200 | 10 to 74 | 1,200 to 2,100 |
| Reader of the shard with the hot seats | 190,000 and 251,000 | 4,800 and 7,300 | 63 to 65 | 1,100 and 1,500 |
| Other readers | 53,000 to 99,000 | 3,100 to 7,200 | 26 to 39 | 1,000 to 1,500 |
| Gateway (three of them) | 69,000 to 75,000 | 36,000 to 40,000, of which by arithmetic nine tenths go to clients | 32 to 35 | 700 to 1,100 |

The append path already sends one packet per slot or round to each peer. Three ways to remove messages were ruled out by arithmetic on these figures, and not built:

| Option | Why not |
|---|---|
| A gateway merges equal reads of one barrier round | About 40 hot reads of a round spread over 400 key lists, so one in 20 is a duplicate. |
| A gateway keeps hot values, and the barrier's bounds validate them | It would remove up to half of the hot shard's reads. But a third of the hot reads would take a further round trip, and `ReadTime` would have to be kept per key. |
| A gateway refuses conflicts that the filter has already reported to it | A write causes about 10 conflicts at 24 gateways, so a gateway rarely sees a second one. |
