# Where the time of a commit goes on 14 CPUs

All runs are `scripts/benchmark throughput baseline` on a 32-core AMD EPYC virtual machine that ran nothing else, alternating, with clean audits.
Each pair of rows is one series on one machine; series do not compare with each other.

| Series | Build | Clients | 1,000 commits/s | Cold p99, ms | Server us per commit |
|---|---|--:|---|---|---|
| 1 | 246be2e, the first version | 2,048 | 127, 168, 140 | 29.7, 19.6, 21.0 | 38.7, 33.3, 36.9 |
| | e695cb6f, before the speed work | 2,048 | 158, 155, 173 | 17.5, 17.8, 15.7 | 43.3, 40.7, 38.4 |
| 2 | e695cb6f | 4,096 | 176, 189, 184 | 29.1, 25.6, 26.5 | 36.6, 36.6, 36.5 |
| | 003565c9: records encoded once, reader threads, reads beside the barrier, shared frames | 4,096 | 200, 236, 210 | 25.0, 23.8, 26.1 | 36.2, 33.2, 34.3 |
| 3 | 246be2e | 2,048 | 172, 152, 127 | 11.6, 35.6, 66.0 | 36.7, 36.7, 37.1 |
| | 8c6e0c10: also staging, preallocation, more work on the store's thread | 4,096 | 174, 208, 227 | 34.3, 25.3, 22.4 | 41.5, 38.2, 34.5 |

The first version was not run with 4,096 clients. In its better runs, its readers and gateways were 77 to 93% busy with 2,048. Its slower runs had spells of several seconds at half the rate, which flatter the ratio of the medians.

## Threads

User plus system time in us per commit, summed over a role's nodes, from the last run of each build. In brackets is the busiest thread's utilization.

| Thread | 246be2e | e695cb6f | 8c6e0c10 |
|---|---|---|---|
| Gateway, 3 | 6.4 + 5.9 (78%) | 8.3 + 4.0 (80%) | 7.0 + 3.4 (84%) |
| Reader's loop, 2 | 8.0 + 1.6 (63%) | 9.3 + 1.0 (95%) | 4.8 + 1.3 (71%) |
| Reader's store and compressor | | | 5.6 + 0.2 (59%) |
| Storage loop, 3 | 2.0 + 3.5 | 3.2 + 2.2 | 3.5 + 1.7 |
| Storage's disk threads | 1.0 + 2.7 | 0.9 + 2.5 | 0.9 + 1.5 |
| Sequencer | 1.9 + 1.1 | 1.6 + 0.9 | 1.5 + 0.8 |
| Servers' JIT compilers, after 20 s | 1.9 | 2.2 | 1.6 |
| Generator, 4 | 8.7 + 2.5 | 11.2 + 1.5 | 10.7 + 1.4 (70%) |

## What this shows

- The gain is parallelism. The reader's loop was saturated, and now the gateways seemed to be. That was [wrong](../decisions/gateway-batches.md#the-limit-was-not-the-gateway). About 11 of the 14 CPUs are busy, so more threads can give at most another quarter.
- Twice the first version, about 320,000 commits/s, allows 44 us per commit with the generator, on CPUs that are completely busy. Today's best run takes 47.
- We expected the encoding of records to be a large part of the cost. It was about 1 us of 39. The profiles of the gateway and the client are flat: objects per request, futures and cache misses.
- A run on a busy machine misled us twice: it showed 6 us for the generator, which takes 12 with 4,096 clients and 4M records, and 1 to 1.8 us per replica for a reader's files, which take about 4.
- Two clusters at once, on halves of one machine, saved no time. Both ran at half their rate, bound by something else, and the comparison of three variants of the gateway showed nothing.
