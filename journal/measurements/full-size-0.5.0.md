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

