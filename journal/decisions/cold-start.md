# The opening second

## Problem

An on-sale starts on processes that were just deployed or have been idle. With warm clients, new servers of `8954518` committed
18 to 36% of their warm rate in the first second. On a busy host they needed 4 to over 12 s to reach it. Separately, the
[first checkpoint](../measurements/latency-budget.md#wrong-guesses-about-a-stall) of a cluster discarded the compiled code of every reader at once.

## Method, and what went wrong with it

`sealstore bench-start` loads a local cluster, checkpoints it so that no replay warms the readers, restarts it, and starts 25 s
of `onsale` in a closed loop without a ramp, from clients that are already warm. Each second is compared with the median of the
run's last five. The first version compared with an earlier run, and reported 197% once: the shared host drifted between 12,000
and 138,000 commits/s. For `8954518` and the ahead-of-time cache, a script took the same steps.

Unless a line says otherwise, the figures are from an otherwise idle machine, with four nodes, TLS, 0.8M records and 2,048
clients on 12 CPUs. Two mistakes limit them:

- **The script capped every count at 99,999.** Where the warm rate was higher, a share is only an upper bound, marked `<`, or
  unknown if the first second was capped too, marked `>100k`.
- Each run leaves its paid seats sold. After about ten runs on one cluster most visits declined, so the last overload run of two
  variants is omitted (one had refusals of 276 ms in its second second), and the others have falling rates. The command now defaults to five times the seats.

The JVM's log of deoptimizations (`-Xlog:deoptimization=debug`) does not depend on the host's speed, and guided all tuning.

## Options

| Design | First second, % of the warm rate | Third second | Cold p99 of the first, ms | Start, s | CPU s per node |
|---|---|---|---|---|---|
| `8954518` | 29, 36, 18 | 100, 99, 73 | 104, 76, 99 | 5 to 6 | 4 |
| This version without a warm-up | <25, <23, 35 | <94, <88, 100 | 135, 77, 63 | 6 to 7 | 4 |
| Ahead-of-time cache of JDK 25, trained per role on this very load | <30, 29, 34 | <53, 64, 60 | 67, 57, 49 | 5 to 6 | 3 to 4 |
| **Warm-up (chosen)** | >100k, 95, 81 | >100k, 111, 102 | 18, 16, 13 | 35 to 36 | 61 to 66 |
| Both | <93, 88, 98 | >100k, 96, 103 | 16, 15, 13 | 32 to 34 | 59 to 65 |

The default topology of 11 nodes on 16 CPUs committed 20,000 to 25,000 in its first second without the warm-up, and more than
100,000 with it, three times each. On the busy host, one uncapped run of it reached 88%.

The expectation was that the cache's method profiles would do most of the work. **The cache holds profiles but no machine code,**
so the optimizing compiler still needs its 30 s of CPU time, and spends them under load. The third second was even slower than
without it, for a reason that was not found. It also needs 56 MB per role, and a training run for each JDK build and class path. It was
only a launcher option, and never committed.

| Not built | Why |
|---|---|
| Synthetic transactions on the real cluster | They would write to the real log, and count in its metrics. |
| The simulator as the private cluster | Its `Scheduler`, `Network` and `Peer` are other classes. Compiled code would be discarded at the first real packet, and sockets and TLS would stay cold. |
| A warm-up before the node opens its port | Every restart after a fault would take 30 to 120 s longer. |
| Files in a temporary directory | Their fsyncs would disturb the real disk, and SIGKILL would leave them behind. |
| Optimizing only the node's own role, by compiler directives | It needs lists of packages per role. The compiler is a third of the CPU time, so it saves less than that. |

## The warm-up

A round creates a private cluster of the production classes on loopback, bootstraps it, runs 30,000 random transactions at three
concurrencies, checkpoints, trims and discards it. The cluster mirrors what selects code in the real one: one or several
replicas, stripes and shards, staging, the I/O thread and TLS, with an authority that exists only in memory. Small tables and
files make evictions and checkpoints happen within seconds. Rounds repeat until the compiler works for less than 30% of one, which
took 8 to 12, the limit.

What matters is that every branch has been taken, since the compiler omits the others:

| Version | Deoptimizations in 5 s of `onsale`: gateway, reader, sequencer, storage |
|---|---|
| Every kind of transaction, on long-lived connections | 5, 4, 1, 5 |
| Also new connections under load, tracing, table scans, a value of 300 KiB, a smaller undo log, and storage on a second loop so that a release can overtake its entry | 1, 1, 1, 3 |

The first three are in libraries. Those of storage come from the only class that differs, the files in memory. They happen on the disk's thread, outside the event loop.

**The first checkpoint.** At 82,000 commits/s on 8M records, a checkpoint was requested after 27 s of load, three times each:

| | Deoptimizations of the reader | Cold p99 of that second, ms |
|---|---|---|
| Without the warm-up | 119, 125, 126 | 208, 246, 251 |
| With it | 7, 7, 7 | 14, 13, 18 |

### What it costs the real node

| Cost | Measured | Decision |
|---|---|---|
| Collector pauses | Up to 370 ms on one busy core, while the private files were pages of 16 KiB | One array per file, which G1 never copies, and fewer clients. Mostly below 50 ms and at most 111 to 233 ms, on two busy cores, so the gain is not isolated. |
| Memory | 2.3 GB resident, because the heap never shrinks | A concurrent collection after each round: from 1.9 to 1.55 GB. 17 MB of heap stay live. |
| Light traffic beside it | At 320 commits/s, cold p50 from 1.3 to 2.5 ms and p99 from 12 to 28 ms, two runs each; no longer gap | Accepted. Heavier traffic stops it. |
| Time on one busy core | 113 and 134 s | `/ready` waits for at most 45 s, or a load balancer would find no gateway for minutes after all nodes have restarted. A gauge shows the real end. |
| A local cluster | 11 nodes: 56 to 64 s instead of 6 to 9 s on 16 CPUs | Off unless `local start --warm-up` |

The first version reported ready as soon as the loop had been 10% busy for 3 s, as a sign of real traffic. A cold node that
only answered `status` 20 times a second was 15 to 20% busy. The threshold is now 20%, and it only pauses the warm-up.

## Idleness

The first second after ten idle minutes:

| Servers | Machine | Result |
|---|---|---|
| New and warmed up | Idle, 8 CPUs | Over 100,000 commits; **72,000** where the warm rate was over 100,000, probably while the next row ran on the same CPUs |
| Warm from the same load | The same | Over 105% |
| New and warmed up | Busy | **73%**, and 75 to 91% in the next four seconds; 122% |
| Warm from the same load | Busy | 38% of a reference from ten minutes earlier, which says little |

So **80% is not shown in every run.** No mechanism was found either. In the run of 73%, the first five seconds deoptimized two library
methods of the reader, the storage node's file writes and two more, and nothing of the gateway or the sequencer.

| Suspect | Finding |
|---|---|
| Unloading of cold code | HotSpot ages code by marking cycles, and an idle node ran none. The warm-up's own collections are such cycles, so the launcher turns `UseCodeCacheFlushing` off. No gain was measured. |
| A shrinking heap | The launcher already forbids it. |
| TCP's slow start after idle | Connections between nodes carry heartbeats and probes, and this host uses BBR. Not measured on a real network. |
| Adaptive limits | A gateway has no limit until an overload, so nothing decays. |

## Overload from the first instant

Four times the capacity, in an open loop:

| Servers | Commits of the first second, % | p99 of refusals in the first second, ms | In the third |
|---|---|---|---|
| `8954518`, new | 37, 20, 19 | 352, 354, 356 | 56, 54, 46 |
| New, without a warm-up | 29, 23, 26 | 181, 344, 315 | 19, 18, 19 |
| New, warmed up | 78, 91 | 141, 154 | 16, 16 |
| Warm from the same load | 79, 89 | 266, 244 | 12, 15 |

**The target of 100 ms is missed in the first second, and not because of cold code.** A gateway refuses nothing until a queue
of 50 ms has grown for 150 ms, so that the backlog of a pause drains without refusals ([overload](overload.md)). The requests
that wait meanwhile are refused late. The next step would be to compare arrivals with completions, which a pause does not raise.

## Clients

A new generator on warm servers committed 51,000 and 56,000 in its first second and over 100,000 in the next. With JDK 25's cache,
it reached 60 and 76% of its own warm rate. Java 17 has no such cache, and the library contains no server to run against. But a real booking
server commits four times a second, so its problem is its first transaction. On Java 17 and the busy host, three runs each:

| Before it | First transaction, ms |
|---|---|
| Nothing | 590, 589, 1,197 |
| A read-only transaction | 123, 167, 202 |
| A commit that deletes an absent key | 12, 14, 20 |

The manual recommends the last. The library does not do it by itself, because it would write to the log unasked, and a read-only identity cannot.

## Open

- The HTTP API is not warmed.
- A gateway that restarts under load gets its clients back at once, which stops its warm-up. It could keep a low weight meanwhile.
- `restart` and `status --wait` do not wait for the warm-up.
