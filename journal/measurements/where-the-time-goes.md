# Where the time goes in the full on-sale

## The question

[Earlier runs](separate-machines-0.4.0.md) on 126 cores gave totals: 234,000 commits/s at a cold p50 of 107 ms, and 39 s from a restart of all nodes to the first commit.
They did not record what each machine did, and one host cannot, because its 42 nodes share CPUs, a disk and a loopback device.

**In each phase of the full job, how far is each role from its hardware limit, which machines finish last, and are they computing or waiting?** The smallest cluster that runs the full job has 126 server cores and 24 generators.
It runs once before the speed work, and again after each large change.

## Method

The servers were 3 layout nodes of 4 cores, 9 storage nodes of 2, 6 readers of 4 and 24 gateways of 3, each on its own virtual machine. 24 generators of 3 cores opened 60,000 TLS connections.
Every machine sampled `/proc` once a second. Each column is **one run on other machines,** so differences include the hosts: their other tenants took up to 2.3 of a machine's 4 cores.
The network is a tunnel that runs on the machines' own cores. Every audit passed.

| | `ed14c400` | `feb95f25` | `813a9eb9` | `c6c7649c` |
|---|---|---|---|---|
| New in it | | [Socket thread](../decisions/gateway-socket-thread.md), [first change](../decisions/first-change.md), [reader start](../decisions/reader-start.md) | Slow-link fix, punctual checkpoints, eviction | Standby |
| Offered visits/s, duration | 420,000, 90 s | 420,000, 90 s | 445,000, 130 s | 445,000, 600 s |
| Commits/s | 185,841 | 242,227 | 254,001 | 250,205 |
| Refusals/s | 98,234 | 1,065 | 1,894 | 6,354 |
| Cold p50, p99, ms | 187, refused | 40, 354 | 55, 700 | 71, 1,737 |
| Epoch changes without a fault | 3, with the load and the audit | 0 | 0 | 0 |
| Most steal on a reader, % of a core | 231 | 101 | 92 | 64 |

Two runs were also experiments: in the second, ten gateways had 0 or 2 socket threads, and in the third, thread priorities changed every 10 s, without an effect.
In the last, a mistake of the script started the load before the servers' warm-up had ended.

## The table

The steady phases are those of `c6c7649c`, and the restart is that of `813a9eb9`. In brackets is `ed14c400`.

| Phase | Limit, and how it was counted | Half done | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Load 40M records, by generator | 12 s: 1.5 GB per storage node at 130 MB/s | 25 s (26) | 28 (31) | 29 (31) | Not traced. The tail is 1 s. |
| Connect, by generator | 1.4 s: 2,500 handshakes of 1.1 ms on two threads | 3.0 s (3.1) | 4.9 (6.7) | 7.4 (7.7) | Not traced |
| One cold transaction | p50 19 ms and p99 340 ms: the best of six runs of a probe that sends the same messages, before and after | 71 ms (187) | | p99 1,737 ms | Slower machines, see below |
| Restart: process up, by node | About 4 s: the script waits 2 s, and a JVM needs 2 | 5.4 s (5.6) | 5.9 (7.8) | 7.3 (11.4) | A slower machine |
| Restart: tables loaded, by reader | 1 s more, as a single returning reader needed | 7.7 s (25.8) | 11.3 (27.6) | 11.3 | Its process started last. |
| Restart: first commit, by generator | About 7 s: the above, and 4M transactions at 0.55 us | 15 s (37) | 16 (38) | 16 (38) | All wait for one reader of each shard. |
| Restart: records loaded, by reader | About 12 s: 1.5 GB per reader at 220 MB/s, after the start | 25 s (103) | 38 (121) | 38 (121) | A slower machine, which also started last |
| Restart: 90% of the rate, by generator | The same | 32 s (96) | 35 (101) | 41 (105) | Waiting for the readers, and then the backlog |

So the rate is reached, the median is 3.7 times its limit and the p99 5 times. A restart takes 2 to 3 times its limit.

### What the machines did in the ten minutes

Means in percent of one core. "Sending" is the process's system time and all time outside it, which is the kernel's network and the tunnel.

| Role (cores) | Computing | Sending | Waiting for the disk | Stolen | Idle | Busiest thread: running, waiting for a CPU |
|---|--:|--:|--:|--:|--:|---|
| Gateway (3) | 51 | 141 | 0 | 34 | 74 | Socket thread: 55, 27 |
| Reader (4) | 107 | 117 | 0 | 35 | 128 | Loop: 54, 13 |
| Storage (2) | 21 | 81 | 14 | 24 | 55 | Loop: 25, 22 |
| Sequencer (4) | 53 | 138 | 0 | 10 | 190 | Loop: 45, 11 |
| Generator (3) | 61 | 123 | 0 | 38 | 78 | Client thread: 50, 17 |

### What a request waited for

| ms | Read, median | Read, slowest 1% | Commit, median | Commit, slowest 1% |
|---|--:|--:|--:|--:|
| Network, with the receivers' queues | 10.7 | 109 | 17.4 | 82 |
| Queue at the reader, and replay | 2.3 | 61 | 1.2 | 5 |
| Barrier, batching and merging | 1.4 | 5 | 3.6 | 42 |
| Write and fsync | | | 2.5 | 5 |
| Earlier offsets | | | 1.6 | 23 |
| Total at the gateway | 14.4 | 179 | 26.3 | 157 |

The other 30 ms of the median are between the client and the gateway's loop.

## What stands in the way

- **Packets.** Gateways' machines spend almost three times as long sending as computing. In the first run each handled 106,000 packets a second, nearly all of its clients. The socket thread is runnable 82% of the time, so it is the queue.
  A second thread and a higher priority changed nothing. Only fewer round trips can help, as in `--one-round-trip`, or shared connections, or a network that does not run on the same cores.
- **The tail is slower machines, generators included.** The median generator's p99 was 173 ms in a typical second. That of the generator that lost 1.15 cores was 827 ms. A slow gateway now loses its clients, but nothing can move a slow client.
  The probe, which has no collector, checkpoint or conflict, misses the objective sevenfold on these machines.
- **Refusals come in bursts.** Four of 30 periods of 20 s had two thirds of them. None was for disk space, memory or a late checkpoint.
  In each of the four, a storage node lost about one of its two cores to steal, and both readers of the busiest shard lost 0.4 to 1.5 cores, against 0.2 in a calm period. That is a correlation: a quorum hides one slow replica, but nothing hides a shard whose readers are both slow.
- **The latency rose during the run,** from a typical p99 of about 135 ms in the first three minutes to 200 ms. Steal rose too, and the data grows with each order.
- **A restart replays up to 3.7 GB of log.** [The reader's start](../decisions/reader-start.md#what-stands-in-the-way) has the options.

## Wrong guesses

- Half of a gateway's packets were pure acknowledgements, which looked like the cause of the delay. They were mostly its effect: Linux acknowledges any request that has had no reply for 40 ms.
- The slow restart looked like a slow network. The storage nodes' warm-up had taken both their cores for two minutes, and their loops waited for a CPU half of the time.
- On one host of 32 CPUs, stretches of 10 to 17 s with a high latency looked like checkpoints, and then like collections of the old generation. They continue without uploads, and here such a collection took 0.1 to 0.2 s.
