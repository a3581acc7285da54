# The on-sale at full size, before and after the speed work of 0.5.0

## The questions

One host cannot answer these, because its 42 nodes share CPUs, a disk and a loopback device. The smallest cluster that runs the full job has 126 server cores, 24 generators and a recorder.

1. Before the work: which code uses each role's CPU at full size, in the steady on-sale and in a restart, and what have the fixes since 2b3a38ff changed with TLS?
2. After it: how far are the steady on-sale, a restart of all servers and a reader's return from their limits, beside 2b3a38ff on the same machines?

## The starting point: 2b3a38ff

40M records, 60,000 TLS connections, default settings and warm servers. The 126 server cores were 3 layout nodes of 4 cores, 9 storage nodes of 2 with 8 GiB of disk,
6 readers of 4, and 24 gateways of 3. There were 24 generators of 3 cores. Each is a virtual machine on a shared host, and the network is a tunnel on their own cores.
**Each figure is one run,** and runs 2 and 3 reused the data.

| Run | Offered visits/s | Commits/s | Refusals/s | Cold p50; p99 | Checks |
|---|--:|---|--:|---|---|
| 1. Plain, 180 s | 445,000 | 249,993 | 3,165 | 96; 717 ms | Audit passed |
| 2. Expiring holds and idempotent payments, 450 s, with faults | 400,000 | 161,000 before the first fault | 48,509 over all | p99 of a typical second: 200 to 280 ms before the first fault | Audit passed, with 12.3 million timeouts and 69,660 unknown outcomes. 639,572 recorded calls, no violation; 357 attempts to resolve an outcome failed, and were repeated. |
| 3. Plain, readers' limit 1,600 MiB for 2.0 GB of records, 150 s | 300,000 | 125,000 for 20 s, then 35,000 to 77,000 | 163,350 | 582 ms; refused | Audit passed, with 171,306 timeouts and 360 unknown outcomes. 574,251 recorded calls, no violation. |

### The table

The limits are those of [the earlier table](where-the-time-goes.md), counted on other machines of this shape; the probe was not repeated. The restart is that of run 2, after a power loss of all 42 servers, from the start of the processes.

| Phase | Limit, and how it was counted | Half | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Load, first pass, by generator | 12 s: 1.5 GB per storage node at 130 MB/s | 23 s | 24 | 31 | Not traced |
| Connect, by generator | 1.4 s: 2,500 handshakes on two threads | 3.2 s | 3.6 | 6.6 | Not traced |
| One cold transaction | p50 19 ms, p99 340 ms: a probe with the same messages | 96 ms | | p99 717 ms | Queues at the gateways. The three with the most refusals of clients lost 0.46, 0.86 and 0.27 cores to their hosts. |
| Restart: tables, by reader | 5 s: a JVM, and 1 s | 7 s | 8 | 8 | |
| Restart: replay, by reader | 7 s, with 4M transactions at 0.55 us | 35 s | 46 | 46 | More work: 4.6 GB of log, at 170 MB/s, beside the load of the records |
| Restart: first commit, by generator | The same | 34 s | 35 | 35 | Waiting for one reader of each shard |
| Restart: 90% of the rate, by generator | 12 s: 1.5 GB per reader at 220 MB/s | 62 s | 69 | 73 | The other readers, then the backlog |

| % of one core | Computing | Sending | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Run 1: gateway (3 cores) | 55 | 161 | 0 | 28 | 56 |
| Run 1: reader (4) | 115 | 133 | 0 | 11 | 130 |
| Run 1: storage (2) | 24 | 100 | 15 | 11 | 49 |
| Run 1: sequencer (4) | 49 | 142 | 0 | 6 | 192 |
| Run 1: generator (3) | 65 | 139 | 0 | 14 | 81 |
| Restart: reader (4) | 215 | 98 | 0 | 2 | 84 |
| Restart: storage (2) | 52 | 60 | 8 | 4 | 75 |

In run 1, "sending" is all time outside the process's user time. In the restart, it is system and interrupt time. At the gateway, the median read took 18 ms and the median commit 31 ms.
The rest of the 96 ms, about half, is further attempts and the way between the client and the gateway's loop.

## What the profiles showed

One run of `da972806`, which has the fixes since 2b3a38ff, committed 251,293/s for 100 s with 7,159 refusals/s and a cold p50 of 52 ms. Its restart took 29 s to the first commit, and 39 s to 90% of the rate. So those fixes cost nothing visible with TLS.

- The expiring form writes about 650 bytes of log per commit, and two shards had 5.0 GB of it behind their tables: [the distance](../decisions/replay-distance.md).
- The JIT compilers took 40% of a restarting reader's CPU time: [compiler time](../decisions/compiler-time.md).
- A gateway's one socket thread was runnable for 80 to 90% of the time: [packets](../decisions/client-packets.md).
- After the restart, 20 of 24 gateways halved their weight: [refusals](../decisions/refusals-below-capacity.md).

## Old and new on the same machines

The shape is that above. Each run had fresh data, `create-cache`, warm servers and 30 s of warm-up, and passed its audit. **Each column is one run,** in the order `36fe3dfb`, old expiring, old plain, new plain, new expiring.
The hosts took up to 2.4 of a server's 4 cores at times. The probe ran three times between the versions, and three times at the end: its p50 was 23 to 53 ms, and its p99 242 to 409 ms. On other machines that day it reached 15 and 137 ms.

| Plain | 2b3a38ff | `b96dcbb2` | Target |
|---|--:|--:|---|
| Offered visits/s, duration | 445,000, 180 s | 450,000, 600 s | |
| Commits/s | 250,875 | 257,440 | 250,000: met |
| Refusals/s | 7,497 | 1,409 | None: **missed** |
| Periods of 20 s with over 100 refusals/s | 5 of 9 | 3 of 30 | |
| Cold p50 | 60.4 ms | 46.3 ms | 45.6 ms: **missed** by 2% |
| Cold p99 | Refused | 408 ms | 483 ms: met |
| Server CPU per commit | 126 us | 130 us | |
| Mean steal of a reader, % of a core | 52 | 27 | |

The old run lost more CPU time to the hosts, so the difference overstates the gain. On other machines, `fa151422` refused nothing in 130 s.

The expiring form offered 400,000 visits/s, and committed 193,000/s before the first fault. Times count from the start of the processes, 3 s after the power loss. Those of generators are their median, to within a second.

| Expiring holds and idempotent payments | 2b3a38ff | `36fe3dfb` | `b96dcbb2`, two restarts | Target |
|---|--:|--:|--:|---|
| All servers lose power: log to replay, GB | 3.3 to 5.3 | 1.3 | 1.1; 0.6 to 1.6 | |
| First commit | 26.9 s | 11.7 s | 12.5; 11.5 s | 14 s: met |
| 90% of the rate | 39.9 s | 25.7 s | 28.5; 32.5 s | 24 s: **missed** |
| Refusals until it has settled, millions | 7.9 | 6.4 | 7.9; 9.5 | |
| One reader returns: it has caught up; is loaded | 62.7; 30.4 s | 53.5; 47.5 s | 17.2; 25.6 s | 24 s: met in one run of two |
| Refusals meanwhile, millions | 1.1 | 0 | **2.3** | |
| Recorded calls, none with a violation | 500,467 | | 592,456 | |

`fa151422`, on other machines and reused data, had the shorter interval without the parallel uploads. Its rounds took so long that it replayed 2.2 and 5.4 GB, and committed after 16 and 38 s. One host had shown none of that.

## The table

Of `b96dcbb2`, with its first restart. The limits are those of the starting point, except where they are counted anew.

| Phase | Limit, and how it was counted | Half | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Load, first pass, by generator | 12 s | 25 s | 28 | 31 | Not traced. 2b3a38ff took 19, 25 and 27 s, with fewer checkpoints. |
| Connect, by generator | 1.4 s | 2.2 s | 2.6 | 3.8 | Not traced |
| One cold transaction | p50 23 ms, p99 242 ms: the probe's best | 46 ms | | p99 408 ms | Slower machines |
| Restart: tables, by reader | 3 s: a JVM with its cache, and 1 s | 4.1 s | 4.2 | 4.2 | |
| Restart: replay, by reader | 4 s: that, and 1.7M transactions at 0.55 us | 10.8 s | 14.2 | 14.2 | A slower machine |
| Restart: first commit, by generator | The same | 12.5 s | 12.5 | 12.5 | Waiting for one reader of each shard |
| Restart: records, by reader | 12 s: 1.5 GB at 220 MB/s, after the tables | 21.4 s | 51.2 | 51.2 | A machine that lost 1.7 of its 4 cores |
| Restart: 90% of the rate, by generator | The same | 28.5 s | 30.5 | 31.5 | That machine's shard, and then the backlog |

| % of one core | Computing | Sending | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Plain: gateway (3 cores) | 52 | 142 | 0 | 28 | 77 |
| Plain: reader (4) | 97 | 117 | 0 | 27 | 144 |
| Plain: storage (2) | 22 | 87 | 10 | 16 | 62 |
| Plain: sequencer (4) | 52 | 131 | 0 | 34 | 181 |
| Plain: generator (3) | 52 | 110 | 0 | 30 | 108 |
| First 25 s of the second restart: reader (4) | 156 | 79 | 0 | 36 | 92 |
| The same: storage (2) | 48 | 62 | 7 | 4 | 61 |
| The same: gateway (3) | 87 | 116 | 0 | 32 | 39 |

At the gateway, the median read took 12 ms and the median commit 24 ms. The slowest 1% of the reads spent 89 ms on the way to their reader, and 89 ms in its queue.

## What stands in the way

- **One slow reader.** 98% of the plain run's refusals fell into 13 s, in which the two readers of one shard lost 1.7 and 0.6 cores. The other 2% came while single gateways lost up to 1.5 cores.
  With expiring holds, one reader lost 1.7 to 1.9 cores in both restarts and during its replica's return, which were the three periods with most refusals. Its shard then has no spare capacity. A third replica, or a fourth shard, would need cores from the gateways.
- **Packets.** The median is twice the probe's, which sends the same packets. Gateways' machines still send for almost three times as long as they compute, and [no request could be removed](../decisions/client-packets.md).
- **The full rate waits for the records.** Nine of twelve loads took 15 to 25 s, and those of the slow reader's shard up to 51 s, under a backlog of several times the capacity and with cold code in the gateways.
- **The distance is not bounded after a fault.** A loading reader writes no checkpoint, so the log to replay reached 4.6 GB in the minute after a restart. A second power loss in that minute would take as long as before.
