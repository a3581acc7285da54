# The opening second and contention, in 0.1.0 and 0.2.0

## The opening second

`sealstore bench-start` runs `onsale` without a ramp on a temporary local cluster, with warm and new servers and clients, and
compares each of the first five seconds with the end of the run. `--idle 600` waits first, and `--overload` offers four times the
capacity. These are ranges of up to three runs with TLS, `--tolerance 0` and warm clients, on 12 CPUs;
[the journal](../decisions/cold-start.md) has each run and its limits.

| First second | Target | 0.1.0 | 0.2.0, in development |
|---|---|---|---|
| Share of the warm rate, after a start | 80% | 18 to 36% | 81 to 95% |
| The same, after a start and ten idle minutes | 80% | Not measured | **73** to 122%, on a busy machine |
| p99 of the refusals at four times the capacity | 100 ms | 352 to 356 ms | **141 to 154 ms**, then 15 to 18 ms |

Warm servers also miss the last target, because a gateway takes about 200 ms to tell an [overload](../../docs/contention-and-overload.md#overload) from a stall.

## Contention and isolation

`sealstore bench-contention` and [`bench-isolation`](../../docs/benchmarks.md) run each shape beside unrelated transactions. These are ranges of three or more
alternating runs of 3 to 12 s, on local clusters on a busy machine; * marks a single run.
[The journal](../decisions/request-isolation.md#every-shape-before-and-after) has all runs, at two sizes. Bold misses the target. Without a
warm-up, the first large scans and commits raise the p99 by 4 to 11 times.

| Shape | Measure and target | 0.1.0 | 0.2.0, in development |
|---|---|---|---|
| `overloaded-key`, 4 and 8 times its rate | 90% of one client's commits | 74-111% | 91-97% |
| | Early refusal | At the deadline | Median 1-22 ms |
| `slow-clients`, 5% of the load | Their share | 0.5-1.7% | 3.4-5.3% |
| `slow-scan` | Neighbors' p99 unaffected | 320-365 ms | 5-30 ms |
| `unused-reservation` | Slowest writer | 1.5 s | 5-42 ms |
| `long-attempts` | Slowest writer, while the long attempt commits | 2.1 s | It starves. 0.3.0 in development: 2.5 s, simulated |
| `best-available-recipe` | 600 holds in 3 attempts, without purchases | 15-27 | **598**-600 |
| `shared-key` | Bounded p99 of readers, writers | 2.1-2.8 s each | 2.2-2.9 s, 6-451 ms |
| `shared-key-recipe` | p99 of 200 ms transactions | 215-320 ms | 205-222 ms |
| `single-attempts` | Under 1% abort without a write | 47-85% | 0 |
| `old-scans`; long sort keys elsewhere | The scan commits | Never | Always |
| 31 s and over 14 million writes* | The snapshot commits | No | Yes |
| `queue-head` | Unrelated p99 within 2 times | 66-249 times | 0.8-1.1 times |
| `large-scans` | The same | 1.1-7 | 0.3-**2.8** |
| `large-values` | The same | 2-11 | 0.7-**3.0** |
| `large-commits` | The same | 3-19 | 1.8-**8** |
| `large-conditions` | The same | 74-79% fail | 1.0-**6.5** |
| 4,200 subscribers that never read* | Probes answer | None | All |
| `value-sizes`, limit of 128 MiB* | Memory; unrelated p99 | 490 MiB; 3 times | 166 MiB; **8** times |

`scripts/benchmark load` measures [hot records](../decisions/hot-records.md) and [overload](../decisions/overload.md) at full speed.
