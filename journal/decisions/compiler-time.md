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

No thread was above 67% on average. The best seconds had 218,000 commits/s with 3,072 and with 6,144 clients, which at 60 us each is 13 of the 14 CPUs. So the limit is the sum, of which the compiler is a sixth.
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
| Huge pages for `malloc` | Unchanged | Unchanged |

## Decision

The second row, for servers. Everything that saves more makes the compiled code slower for the life of the process.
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

## What failed

- **A codec on arrays.** The codec is 18% of a gateway's loop, and a reader's first checkpoint discards it, because stored formats use another subclass of `ByteBuf`. So all fields went through two final classes with a buffer of 4 or 8 KiB.
  Gateways took 5% **more** user time. A microbenchmark of the on-sale's messages agreed: 48 ns instead of 42 to write one, and 65 to read it either way. Netty's checks had cost almost nothing. In the gateway, the same code takes over twice as long, presumably for cache misses.
- **Sharing the codecs of nested records and of equal versions** shortened `prepareCodecs` from 312, 355 and 383 ms to 306, 301 and 295. The rest is the JDK's generation of a class for each shape of method handle.
