# Figures of earlier versions

Each section names the build that it measured.

## The first working version

`scripts/benchmark throughput baseline`, on 14 CPUs. This is a closed loop on 8 connections, with 4M records and the default cluster. It alternated with the first working version, `246be2e`.

| Version | Clients | 1,000 commits/s | Cold p99, ms | Server CPU per commit, us |
|---|--:|---|---|---|
| 0.5.0 | 3,072 | **202, 197, 181** | 20, 32, 27 | 40, 37, 40 |
| `246be2e` | 2,048 | 129, 187, 175 | 23, 11, 12 | 39, 34, 36 |

0.5.0 reached 1.1 times the first version's rate, like 0.4.0 on this machine, and met the objective in one run. The goals of 2 times and 20 us are missed.

## Contention

| Command | Measures | Result, by default of development builds of 0.2.0 on a busy machine |
|---|---|---|
| `sealstore bench-start` | The first seconds after a start | 81 to 95% of the warm rate in the first second |
| `sealstore bench-contention` | Hot keys | An overloaded key keeps 91 to 97% of its rate |
| `sealstore bench-isolation` | Unrelated transactions beside expensive ones | Their p99 rises up to 3 times beside large scans and values, and 8 times beside large commits |
| `scripts/benchmark load` | Four times the capacity | [0.5.0](one-host-0.5.0.md#four-times-the-capacity), on 4 quiet CPUs: commits continue at the capacity, with a p99 below 90 ms after the first second |

The journal has [every workload](contention-0.2.0.md) and the [overload runs](../decisions/overload.md).

## HTTP

A small request takes about 30 µs, and a value of 1 MB about 2 ms (builds of 0.1.0 and 0.2.0), so combine
keys into one request. With 40M records and 256 connections, one gateway of version 0.1.0 answered 58,000 to 88,000 reads or 28,000 to 42,000 commits a
second (`scripts/benchmark http`, [two runs](../decisions/http-api.md#rates-of-version-010) on a busy machine).

## TLS

In version 0.1.0, a connection cost a gateway about 11 KB and 0.9 ms of CPU (`ConnectionBenchmark`), and TLS lowered the peak `onsale` throughput by 21 to 24% (three alternating runs on 14 CPUs).

## Change feed

A Java `ChangeFeed` prefetches pages. It catches up at over twice the peak commit rate, whereas server-sent events are slower
than that peak ([measured](../decisions/change-feed.md) on builds of 0.1.0). Commits of over 512 KiB slow both down.

## Range deletes

`client.deleteRange` deleted [100,000 records in 0.3 to 0.6 s](api-timing.md#expiry-counters-idempotency-keys-and-deletions), on a build of 0.2.0.

## A lagging reader

`scripts/benchmark lag` pauses a reader for 5M transactions at 75% of the capacity of `onsale`. On commit `94a35246`, with 10M records and the log in memory, it replayed 2.8 times as fast as the
log grew (target: three), and caught up in 22 s. [The journal](fault-runs.md) has each run.
An [independent audit](independent-audit-0.2.0.md) of that commit on 20 machines, with power losses, found no violated promise.

## Version 0.4.0 on 32 CPUs

```sh
scripts/benchmark throughput shared --local-options "--shards 2 --gateways 7" --bench-options "--rate 410000 --warm-up 30 --duration 60"
scripts/benchmark throughput shared --bench-options "--rate none --clients 16384 --connections 64 --warm-up 30 --duration 20"
```

Both have 40M records. The first is an open loop of 60,000 clients on 256 connections. `--data-directory /dev/shm` puts the log on `tmpfs`, where it is not durable. Each row is one run.

| Load | Log | Commits/s | Refusals/s | Cold p50; p99, ms | Seconds within the objective |
|---|---|--:|--:|---|---|
| Open loop | Disk | 228,000 | 20,000 | 21; unbounded | 3 of 60 |
| Open loop | `tmpfs` | 254,000 | 0 | 9; 37 | 39 of 60 |
| Closed loop | `tmpfs` | 385,000 | 0 | 18; 50 | 0 of 20 |

**Both goals are missed:** 250,000 commits/s on the disk within the objective, and a ceiling of 600,000.
