# The last measurements of 0.4.0 on one host

[Benchmarks](../../docs/benchmarks.md) has the commands. Each series ran on another 32-core AMD EPYC virtual machine, so series do not compare. Every audit passed.
CPU time and steal are in us per commit; steal is that of all 32 CPUs.

## 14 CPUs

No run had a refusal, a timeout or an unknown outcome. Rows are in the order of the runs.

| Series | Build | Connections | Clients | Commits/s | Cold p99, ms | Seconds within the objective | Server CPU | Steal |
|---|---|--:|--:|--:|--:|---|--:|--:|
| 1 | 33b2f70a | 8 | 4,096 | 134,399 | 53.0 | 1 of 15 | 57.0 | 7.8 |
| | | 384 | 3,584 | 119,217 | 39.4 | 0 of 12 | 68.7 | 0.4 |
| | | 8 | 4,096 | 127,924 | 49.9 | 1 of 15 | 61.7 | 10.9 |
| | | 384 | 3,584 | 114,402 | 39.2 | 0 of 12 | 68.3 | 3.6 |
| | | 8 | 4,096 | 210,548 | 29.7 | 7 of 15 | 35.1 | 0 |
| | | 384 | 3,584 | 147,440 | 29.4 | 5 of 12 | 59.1 | 0 |
| 2 | 246be2e | 8 | 2,048 | 146,278 | 18.9 | 15 of 15 | 35.7 | 0 |
| | 49fecbaa | 8 | 3,072 | 211,608 | 20.0 | 13 of 15 | 39.7 | 0 |
| | 246be2e | 8 | 2,048 | 162,560 | 18.9 | 14 of 15 | 34.7 | 0 |
| | 49fecbaa | 8 | 3,072 | 207,623 | 22.3 | 14 of 15 | 37.2 | 0 |
| | 246be2e | 8 | 2,048 | 149,153 | 53.0 | 10 of 15 | 35.4 | 0 |
| | 49fecbaa | 8 | 3,072 | 228,365 | 21.4 | 12 of 15 | 32.7 | 0 |

- The medians of series 2 differ by 1.42 times, and the best seconds, 264,000 and 204,000, by 1.3. The first version's last run had several seconds below half its rate. It was not run with other client counts.
- **A commit takes no less CPU than in the first version.** The gain is parallelism. Gateways take 9.4 to 10.5 against 11.1 to 11.9, and storage nodes 7.3 to 9.2 against 10.0 to 10.3, but readers 13.2 to 16.8 against 10.0.
- Series 1 has no figure of the first version, because the script failed on nodes without metrics. Series 2 ran without that metric, and 0d5d838f fixed the script.
- With 384 connections, the system time of the gateways' loops rises from 3.3 to 10.4, and that of the generator from 1.2 to 8.2. Those runs had 4 gateways instead of 3. No other client count was tried.

The peers ran before each round of series 1, on fresh data. An earlier build reached [8.3 to 9.3 times PostgreSQL](one-host-before-0.4.0.md#14-cpus) with 192 connections, which was not repeated.

| Store | Commits/s | Cold p99, ms | Server CPU | Steal, % |
|---|---|---|---|---|
| `valkey` | 13,749; 18,536; 17,889 | 45.1, 29.3, 31.6 | 298, 229, 236 | 3.9, 0, 0 |
| `postgres-function` | 13,615; 17,416; 23,371 | 29.3, 24.3, 18.4 | 609, 564, 421 | 8.3, 0.6, 0 |

## Expiring holds and idempotent payments

One run each of 49fecbaa in series 2, without steal. The gap is 31%, and was [28%](../decisions/cost-of-expiry.md) in one pair before the changes that were meant to close it.

| Form | Commits/s | Cold p99, ms | Gateways | Readers | Storage | All servers | Generator |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain | 242,174 | 41.2 | 9.0 | 17.6 | 6.9 | 35.7 | 10.3 |
| With both | 167,253 | 44.5 | 12.8 | 30.0 | 9.6 | 55.3 | 15.1 |

## Faults

```sh
scripts/benchmark faults --local-options=--warm-up --faults pause:sequencer kill:sequencer slow:gateway slow:reader
```

One run of 49fecbaa in series 2, on 32 CPUs with 0.1% of steal, at 154,890 of 198,278 commits/s. It had 4 epoch changes, and no refusal, timeout or unknown outcome.

| Fault | Gap, ms | Cold p99 before; worst second, ms | Within 1.25 times after, s | Gap at the return, ms | Target |
|---|--:|---|---|--:|---|
| Sequencer paused | 356 | 9; 442 | 1 | 18 | Met |
| Sequencer killed | 57 | 11; 61 | 1 | 20 | Met |
| Slow gateway | 6 | 10; 42 | Not in 7 | 14 | **Missed** |
| Slow reader | 13 | 13; 14 | 0 | 17 | Met |

Earlier single runs, without the nodes' warm-up, had gaps of 429, 89, 36 and 7 ms, and a worst p99 of 614, 206, 324 and 14 ms.

## 32 CPUs

Series 3 is one run each of c6c7649c, with 40M records. None had an epoch change, a timeout or an unknown outcome. Ten minutes were not run.

| Run | Commits/s | Refusals/s | Cold p50; p99, ms | Gateways | Readers | All servers | Generator | Steal |
|---|--:|--:|---|--:|--:|--:|--:|--:|
| Open loop, disk | 227,638 | 20,133 | 21.2; refused | 23.7 | 24.5 | 60.5 | 25.8 | 9.0 |
| Open loop, `tmpfs` | 254,445 | 0 | 9.2; 36.9 | 20.7 | 23.5 | 55.5 | 22.0 | 4.5 |
| Closed loop, `tmpfs`, 4 shards | 384,975 | 0 | 18.4; 49.9 | 13.9 | 27.7 | 51.5 | 13.3 | 1.6 |

```
worst cold p99 by 3 s, ms (- is refused)
disk   236 389 248 240 181   -   -  60  48  49  45  54 109 117 112 346 239   -  29  27
tmpfs   43 116  34  27  24  39  30  25  30  21  26  26  25  20  22  20  22  24  25  22
disk writes, MB/s
disk   375 350 350 375 374 286 410 451 410 445 416 439 399 395 361 385 378 313 472 310
```

- **The plateaus of high latency appeared only on the disk,** where the writes meanwhile fell below 400 MB/s, from 410 to 450. That points to the disk, but it is one pair, and the run on the disk had twice the steal.
- ed14c400, on the disk at `--rate 400000` for 45 s, had committed 175, 223 and 208 thousand a second, with 103, 32 and 48 thousand refusals a second, and 0, 12 and 8 seconds within the objective. It did not alternate with these runs.
- At the ceiling, a commit takes 65 us with the generator, so 25 CPUs are busy, and 32 would give 490,000 commits/s. The target of 600,000 needs 53 us. The busiest thread was a reader's loop, at 77%.

## Eviction

One run in series 3 at a third of the default size, with 0.02% of steal. The limit was 301 MiB per reader, the load took 41 s, and no reader diverged.

| | In memory | With eviction |
|---|---|---|
| Commits/s; cold p99, ms | 258,603; 21.6 | 217,380; 22.7, with 4,009 lookups |
| A read when idle: p50; p99, ms | 1.1; 4.2 | 2.9; 10.1 |
| A read at 75% load | 3.2; 9.1 | 5.0; 17.3 |

## Standby

One run in series 3, with 0.2% of steal. The lag had a median of 42 ms, a p99 of 52 ms and a maximum of 132 ms. The rate of commits was not recorded.
The commit gaps were 244 ms at the switchover, 198 ms at the switchback, and 330, 544 and 122 ms at the interrupted ones and the forced failover. That lost 313 acknowledged commits, all of which its export had. The history showed no violation.

A second run, of f1f81021 on another machine with 0.5% of steal, recorded the rate: `onsale` committed 44,095/s without a refusal, so the target's 50,000 were not offered. The lag was 43, 52 and 62 ms, and the gaps were 283, 128, 341, 563 and 147 ms.
The forced failover lost 295 commits, all of them exported, and the history showed no violation.
