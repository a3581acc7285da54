# Figures of earlier versions on one host

The manual had these until [0.4.0 was measured](one-host-0.4.0.md). They are from 32-core AMD EPYC virtual machines, and every audit passed. A cell lists three runs in order.

## 14 CPUs

With 192 connections, commit `1d2b7757`, before 0.2.0, alternated with [PostgreSQL](../../docs/benchmarks.md#comparison-with-other-stores), in a closed loop for 12 s. The first round had a slow host.

| Store | Clients | 1,000 commits/s | Times PostgreSQL | Cold p99, ms |
|---|--:|---|---|---|
| `postgres-function`, after 8 s of warm-up | 192 | 17.9, 19.9, 21.5 | | 24.2, 22.0, 20.0 |
| Sealstore, 1 shard, 4 gateways, 4 client threads | 4,096 | 149, 185, 185 | 8.3, 9.3, 8.6 | 35.3, 24.2, 24.3 |
| Sealstore, 2 shards, 4 gateways, 5 client threads | 8,192 | 175, 231, 236 | 9.7, 11.6, 11.0 | 73.2, 39.4, 36.1 |

**At about PostgreSQL's p99, Sealstore commits 9 times as much.** It exceeds the goal of 10 only outside the latency objective.
`valkey` was last measured beside `b9f3125`, at 15,899 to 18,833 commits/s.

## One machine of 32 CPUs

40M records and 60,000 clients in an open loop: setup `shared` with 7 gateways, 7 client threads and 56 connections.

| Log | Offered visits/s | 1,000 commits/s | Cold p50, ms | Cold p99, ms | Seconds within the objective |
|---|--:|---|---|---|---|
| On the disk, commit `1d2b7757` | 395,000 | 243, 247, 238 | 7.6, 6.7, 7.5 | 238, 168, refused | 38, 42 and 38 of 60 |
| On `tmpfs`, so not durable; one run of an experimental build before 0.2.0 | 420,000 | 272 | 5.7 | 16.9 | 38 of 40 |

**No run on the disk has met the objective.** The three replicas write 540 MB/s, and about twice a minute this disk falls to 380 to 450 MB/s
for 6 to 12 s. [The journal](single-host.md#the-bytes-of-a-commit) has the bytes per commit.

With 60,000 connections (setup `separate`), the earlier commit `b9f3125` committed 85,749/s for five minutes, at a cold p99 of 61 ms.

## Readers

```sh
scripts/benchmark readers --data-directory /dev/shm
```

Two shards and `onsale` in a closed loop, on a 32-core AMD EPYC virtual machine that ran nothing else. The log was on
`tmpfs`, so no figure includes a disk. The ranges are of three runs of version 0.1.0, and every audit passed.

| Measure | Result |
|---|---|
| Commits/s at 4M and at 40M records, 10 s each | 307,000 to 348,000, and 324,000 to 330,000 |
| Load of the further 36M records | 15 s |
| A reader that is 5M transactions behind, in its first 3 s | Replays 720,000 to 912,000/s, 2.8 to 3.2 times the append rate |
| Resident memory of a reader with 20M records (2.27 GB of keys and values) | 4.4 GB |
| The same with one shard and 40M records (4.52 GB), one run | 7.5 GB |

A reader thus needs about 1.35 times its keys and values, plus 1.4 GB.

## Checkpoints and restarts

```sh
scripts/benchmark restart --seconds-before 40 --seconds-after 35
scripts/benchmark restart --seconds-before 40 --seconds-after 55 --bench-options "--scale 3" --local-options "--tolerance 0 --reader-replicas 2"
```

Two shards run `onsale`, with all nodes on one disk of a 32-core AMD EPYC virtual machine, and without `create-cache`. Each column is one run.

| Measure | 40M records | 120M records, one storage node |
|---|---|---|
| Commits/s | 171,000 | 218,000 |
| Checkpoint bytes per commit, over 40 s, which may include no rewrite of a slice | 57 | 65 |
| All nodes killed under load: first commit after SIGKILL | 19 s | 20 s |
| Full rate | 27 s | Not within 55 s; the records are loaded after 70 s |
| One reader with an empty disk, without load: serves; has all records | 13 s; 14 s | 17 s; 31 s |

Each node logs the phases of its start as `Finished phase=`.
