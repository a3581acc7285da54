# PostgreSQL on separate machines

## Problem

The goal is five times the best peer within the latency objective, on the same machines, at a quarter of the scale.
The [comparison](peers.md) had run only on one host and in a closed loop. Here a round trip takes 2 ms or more, so the objective
is a cold p99 of 50 ms, a hot p99 of 100 ms and a p99.9 of 250 ms.

**The goal is missed, because of Sealstore's latency.** It committed 5.9 times as much as PostgreSQL at a cold p99 of 59 ms.
Within the objective, the best interactive sample was 2.1 times.

| | Server cores | Visits/s | Commits/s | Cold p50, ms | Cold p99, ms | Hot p99, ms | p99.9, ms | Objective |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| PostgreSQL, stored function | 24 | 9,300 | 9,567 | 8.0 | 23.6 | 25.7 | 47.4 | met |
| The same, 240 connections | 24 | 10,300 | 9,605 | 12.9 | 157.7 | 159.7 | 191.5 | missed |
| Sealstore, interactive | 63 | 80,000 | 56,076 | 24.4 | 59.1 | 70.7 | 85.0 | missed |

Each row is one run of 20 s in an open loop, on fresh data, with a passed audit and no refusal. The warm-up took 8 s for PostgreSQL and
34 s for Sealstore. **Every other figure here is one sample of 3 to 8 s, on data that earlier samples had used, without the final audit.**

## Method

`onsale` at scale 0.25 (10M records), with 15,000 clients on 192 connections and six generators of 4 cores. Both systems ran in turn
on one set of virtual machines: 3 of 8 cores, 3 of 4 and 9 of 3. The hosts were shared, the network is a tunnel on the machines' own
cores, and no machine was excluded. Two generators often lost 0.5 to 1.2 cores to steal time, with both systems, which counts as latency.

**Sealstore** (`63080103`) had its default settings, with TLS: 3 layout servers, 3 storage nodes, 3 readers of one shard and 6 gateways.

**PostgreSQL 18.6** had the three machines of 8 cores, with the primary on the fastest, and a commit waited for fsync on one of the two standbys.
It can use only the primary's 8 cores for transactions. That machine was 5.5 cores busy in the first row, and at most 6.9 in any sample.
A standby's used 0.3 to 1.0, and the other 39 cores were idle. Sealstore's machines were 18.5 cores busy in its row, so it needed
about half of the CPU time per commit. Sharding PostgreSQL was not tried.

PostgreSQL had `config/postgresql.conf` and further advantages: no TLS, no data checksums, no full-page writes, recycled WAL segments, and
4 GB of buffers in huge pages, prewarmed with all 2.5 GB of frozen data. Its function needs one round trip. Its fresh data was a copy of a template
database, which included 8 s of an interrupted run.

**FoundationDB was not run.** Its Java binding was available, but neither Debian nor conda-forge offered the server or the C client library.
Valkey and etcd were not run either, since both were slower than PostgreSQL on one host.

### An open loop for blocking drivers

The adapters made each connection an event loop with its own arrivals. In an open loop that is 192 separate queues, and an arrival would wait for its
connection while others are idle (reasoned, not measured). So a generator's clients now share a pool, and the next idle connection runs
the next transaction. On generator `N`, with the class path that `scripts/compare` builds:

```sh
java io.sealstore.peers.PeerBenchmark postgres-function --host PRIMARY --port 5432 --scale 0.25 --clients 15000 \
  --generators 6 --generator N --pool-size 32 --rate 9300 --warm-up 8 --duration 20 --seed 1
```

The runs here called the same classes in a loop, so that consecutive samples shared a warm JVM.

## PostgreSQL's best settings

| Closed loop, a client per connection | Commits/s | Cold p99, ms |
|---|--:|--:|
| 96 connections | 10,562 | 12.1 |
| **192** | **12,339** | 22.9 |
| 384 | 11,279 | 70.7 |
| 768 | 10,883 | 170.0 |
| 192 and 288, with `commit_delay = 500` | 11,084 and 10,482 | 24.7 and 44.0 |
| 384, `postgres-serializable` | 5,112 | 188.4 |

The sample of 192 connections was the first, on fresh data, which explains a part of its lead. With 15,000 clients in an open loop, 8,000 to 9,500 visits/s had a cold p99 of 19 to 23 ms,
and 10,500 had 66 ms. The closed loop's 192 clients reach their limit of eight bookings within seconds, and each refund is a commit. It thus
commits more at the same visit rate, and is no denominator for an open loop. Against it, Sealstore's audited run is 4.5 times.

## Sealstore's samples

In the order of the runs. Each placement started on fresh data.

| Sequencer, readers | Form | Visits/s | Commits/s | Cold p99, ms |
|---|---|---|---|---|
| On 4 cores; 8, 8, 8 | Interactive, new JVMs | 30,000; 45,000 | 22,274; 25,126 | 108; 138 |
| | Interactive | 60,000; 80,000 | 33,413; 37,952 | 52; 73 |
| | Interactive | 60,000; 90,000; 130,000 | 26,097; 35,092; 45,019 | 95; 91; 95 |
| | Interactive | Closed, 6,000 clients | 71,914 | 61 |
| | One round trip | 130,000; 200,000 | **42,953**; 56,647 | **42**; 67 |
| On 8 cores; 4, 4, 4 | Interactive, 20 s, audit interrupted | 90,000 | about 61,000, from one generator | 53 to 68, by second |
| | Interactive | 60,000; 35,000 | 34,190; 20,849 | 58; 53 |
| | One round trip | 100,000; 140,000 | 44,074; 54,653 | 67; 67 |
| | Interactive | Closed, 15,000 clients | 117,799 | 88 |
| On 8 cores; 8, 8, 4 | Interactive, the audited run | 80,000 | 56,076 | 59 |
| | Interactive | Closed, 15,000 clients | **179,544** | 74 |
| | One round trip | 120,000; closed | 55,027; 131,800 | 97; 77 |
| | Interactive | 45,000 | **19,914** | **42** |
| The same, after a failover to 4 cores | Interactive | 110,000; 50,000 | 36,610; 18,735 | 79; 48 |

A sample of 15,000 visits/s had 37 to 41 ms in each second, until the pause that forced the failover began during its drain.

- **Within the objective,** the interactive form reached 2.1 times PostgreSQL's open loop, and one round trip 4.5 times.
- **At the maximum,** in closed loops, it is 179,544 against 12,339, or 14.6 times. The open loop was not driven to saturation.
- **Used data understates the commit rate.** Each sample's clients leave their bookings behind, so a visit yielded 0.70 commits on fresh
  data and as few as 0.28 in later samples. By visits, the two samples within the objective are 4.8 and 14 times, but more of their visits only read.

## Why the objective is missed

The p99 depends little on the load: about 40 ms at 15,000 and 45,000 visits/s, and 74 ms at 343,000. An interactive transaction is a read of 10.0 ms
and a commit of 17.7 ms, at the medians of the audited run. PostgreSQL's whole transaction has four hops and takes 8.0 ms.

| The audited run, ms | Median | Slowest 1% |
|---|--:|--:|
| Read: barrier | 6.5 | 23.8 |
| Read: the rest | 3.5 | 7.5 |
| Commit: network to the sequencer, and from storage to it | 7.3 | 23.1 |
| Commit: network from the sequencer, to storage and to the reader | 4.8 | 7.3 |
| Commit: write and fsync | 1.1 | 1.0 |
| Commit: the rest | 4.5 | 7.1 |

Most of the tail is in the hops that end at the sequencer's machine, as [at the full scale](latency-budget.md#where-the-time-is-now).

**Wrong guess: a slow machine.** The first sequencer's machine lost up to 1.7 cores to steal time, so the sequencer was put on the machine of PostgreSQL's
primary, which had lost at most 0.16 under PostgreSQL. That one then lost 0.15 to 1.6 cores at up to 1.9 busy ones, and at most 0.04 once the sequencer had moved away.
So steal time partly follows the role. Whether its packets, its wake-ups or the other nodes on the same host cause it was not separated.

## What to measure next

The machines were held for 18 minutes, of which loads (68 s for PostgreSQL, 27 to 32 s for Sealstore) and audits (45 to 63 s) took about half.
That left no audited Sealstore run within the objective, no repetition, and no run of Sealstore on PostgreSQL's three machines alone. Five times
needs 47,800 commits/s, or about 68,000 visits/s on fresh data, so that is the run to repeat after any change to the sequencer's packet rate.
