# Version 0.5.0 on one host

These are builds of 0.5.0, which is unreleased, beside 2b3a38ff (0.4.0) and 246be2e (the first version). Each section ran on another 32-core AMD EPYC virtual machine,
after `scripts/touch-memory`, so sections do not compare. The builds alternated, and no run was discarded. CPU time and steal are in us per commit.

| Target | Result | |
|---|---|---|
| 14 CPUs: 2 times 246be2e, within the objective | 1.13 times, and within the objective in one run of three | **Missed** |
| Expiring holds and idempotent payments: at most 22% slower than plain | 37%, against 48% for 2b3a38ff with the same command | **Missed** |
| No call is slower than in 2b3a38ff | None is slower beyond the noise | Met |
| At four times the capacity, commits continue at the capacity, with the latency of 2b3a38ff | 124 and 130%, with the same p99; but the capacity was 13% lower | Met, in two runs |

## 14 CPUs

```sh
scripts/benchmark throughput baseline --launcher FIRST_VERSION/bin/sealstore    # 2,048 clients
scripts/benchmark throughput baseline --bench-options "--clients 3072"
scripts/benchmark throughput baseline --bench-options "--clients 3072 --expiring-holds --idempotent-payments"
```

Each round ran 246be2e, both forms of 2b3a38ff, and both forms of 7dfd7e0e (0.5.0), in that order. A build's rows are its three rounds.
Every audit passed, and no run had a refusal, a timeout, an unknown outcome or an epoch change. The objective applies to the whole run.

| Form | Build | Commits/s | Cold p99, ms | Objective | Seconds within it, of 15 | Gateways | Layout | Readers | Storage | All servers | Generator | Steal |
|---|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Plain | 246be2e | 128,802 | 23.4 | Met | 10 | 13.6 | 4.2 | 10.8 | 10.9 | 39.4 | 11.9 | 0.5 |
| | | 186,770 | 11.0 | Met | 15 | 10.2 | 3.3 | 9.4 | 10.7 | 33.6 | 10.1 | 0 |
| | | 174,810 | 12.2 | Met | 15 | 10.8 | 3.6 | 10.0 | 11.3 | 35.6 | 10.8 | 0.9 |
| | 2b3a38ff | 218,139 | 18.9 | Met | 14 | 9.8 | 3.0 | 14.7 | 9.6 | 37.0 | 10.7 | 0.7 |
| | | 201,796 | 24.4 | Met | 11 | 10.6 | 3.4 | 15.2 | 9.8 | 39.0 | 11.4 | 0.1 |
| | | 182,620 | 34.3 | Missed | 9 | 11.0 | 3.2 | 14.3 | 10.0 | 38.4 | 11.2 | 0.2 |
| | 7dfd7e0e | 202,404 | 20.0 | Met | 14 | 11.0 | 3.2 | 16.0 | 10.3 | 40.3 | 11.6 | 0.2 |
| | | 197,207 | 32.0 | Missed | 10 | 10.7 | 3.0 | 14.3 | 9.2 | 37.1 | 10.8 | 0.1 |
| | | 180,576 | 26.8 | Missed | 7 | 11.2 | 3.4 | 15.2 | 10.5 | 40.1 | 11.0 | 2.1 |
| With both | 2b3a38ff | 105,211 | 34.8 | Missed | 3 | 19.3 | 6.9 | 36.0 | 19.8 | 81.8 | 20.1 | 0.2 |
| | | 110,976 | 30.8 | Missed | 4 | 17.8 | 6.0 | 33.9 | 19.6 | 77.0 | 19.1 | 0.6 |
| | | 100,117 | 39.2 | Missed | 3 | 18.9 | 6.6 | 34.8 | 20.8 | 80.5 | 19.7 | 3.4 |
| | 7dfd7e0e | 119,804 | 29.1 | Missed | 9 | 18.1 | 5.1 | 25.4 | 16.0 | 64.4 | 19.7 | 1.0 |
| | | 130,445 | 22.0 | Met | 14 | 17.4 | 4.7 | 24.6 | 15.4 | 61.9 | 19.0 | 0.3 |
| | | 124,008 | 26.6 | Missed | 7 | 16.5 | 4.5 | 23.4 | 14.9 | 59.1 | 18.8 | 0 |

- **The plain form gained nothing.** 0.5.0 was 1 to 7% below 2b3a38ff in each round, which is less than the range of either. Its CPU time per commit is no lower.
- **The medians are 1.13 times that of 246be2e for 0.5.0, and 1.15 times for 2b3a38ff,** which had [1.42 times](one-host-0.4.0.md#14-cpus) on another machine. The rounds of 0.5.0 give 1.57, 1.06 and 1.03.
  The client counts are those of that series, and no others were tried. 246be2e had half of the latency objective to spare in two runs, and 0.5.0 exceeded it in two, so the ratio within the objective may be lower.
- **CPU time stands in the way.** Twice 246be2e is 350,000 commits/s, for which 14 CPUs allow 40 us per commit. The servers and the generator take 48 to 52.
- **With expiring holds and idempotent payments, 0.5.0 commits 18% more than 2b3a38ff,** and the ranges do not overlap. Readers take 25 us instead of 35, and storage nodes 15 instead of 20.
- The gap of 37% does not compare with the [31% of 0.4.0](one-host-0.4.0.md#expiring-holds-and-idempotent-payments). That command had five times the seats, two shards and 70 s of warm-up, and was not repeated.
  This one has [more declines, and compilation after the first purge](../decisions/cost-of-expiry.md). The generator's own CPU time per commit rises 1.7 times, and that of the servers 1.5 times.

## Calls

2b3a38ff alternated with c4ae8bcf (0.5.0), three times, on a default cluster without the nodes' warm-up. The machine became faster from run to run: its CPUs waited 119, 57, 52, 43, 15 and 0.3 s
for the host's. That favours 0.5.0, which ran second, and hides a change of less than about 30% in one row.

- Java: `sealstore bench-api --millis 300 --records 200000`, and the p50 of each of its 101 rows.
- Python and TypeScript: the median of 20 to 800 sequential `runTransaction` calls, after as many untimed ones. An update reads one key, and writes 1 value of 100 bytes or 500 of 1,000 bytes. A read gets those.
- HTTP: `scripts/benchmark http --duration 3`, as the inverse of the rate.

**For no call was the best run of 0.5.0 slower than the worst of 2b3a38ff.** In Java, the geometric mean of the medians' ratios is 0.95, and 14 rows were faster without an overlap. The table has the four highest ratios of Java, and all rows of the others. A cell lists its runs in ascending order.

| Call | 2b3a38ff | c4ae8bcf | Ratio of the medians |
|---|---|---|--:|
| Java, ms: put, and read until it has expired | 21.5, 23.6, 35.1 | 24.2, 30.8, 40.4 | 1.31 |
| `fetchLatestPosition` | 0.53, 0.54, 0.65 | 0.44, 0.70, 0.70 | 1.30 |
| `get`, stale | 0.34, 0.35, 0.35 | 0.29, 0.43, 0.46 | 1.23 |
| `scan` of 100 in reverse | 0.62, 0.66, 0.68 | 0.51, 0.80, 0.92 | 1.21 |
| Python, ms: update 1 | 6.2, 7.4, 7.6 | 5.4, 6.5, 6.9 | 0.87 |
| Update 500 | 30.1, 30.8, 31.8 | 23.5, 31.9, 32.3 | 1.04 |
| Read 1 | 1.28, 1.38, 1.41 | 0.93, 1.24, 1.30 | 0.90 |
| Read 500 | 14.9, 15.3, 16.7 | 11.7, 15.3, 15.5 | 1.00 |
| TypeScript, ms: update 1 | 5.4, 5.5, 6.5 | 4.2, 5.8, 6.3 | 1.04 |
| Update 500 | 22.5, 26.1, 26.4 | 21.9, 26.1, 26.7 | 1.00 |
| Read 1 | 1.16, 1.30, 1.32 | 0.93, 1.22, 1.24 | 0.94 |
| Read 500 | 15.1, 19.8, 20.4 | 13.1, 20.6, 21.2 | 1.04 |
| HTTP, us: `read` | 24.7, 38.6, 38.9 | 21.1, 32.0, 34.2 | 0.83 |
| `scan` | 47.3, 59.3, 86.4 | 39.4, 52.3, 58.4 | 0.88 |
| `commit` | 18.9, 25.1, 31.7 | 20.6, 24.3, 26.8 | 0.97 |
| `booking` | 31.9, 40.1, 49.8 | 33.8, 37.1, 38.0 | 0.93 |
| `hold` | 21.8, 26.9, 27.0 | 22.4, 28.4, 36.2 | 1.05 |

## Four times the capacity

```sh
scripts/benchmark load overload --server-cpus 4 --cpu-count 14
```

2b3a38ff alternated with 6850d91a (0.5.0), only twice. Every audit passed, without a timeout or an unknown outcome. The burst lasts 10 s, and the run ends 5 s later.
A p99 is that of the burst's first second, and then the range of the other nine.

| Build | Capacity, commits/s | Its cold p99, ms | Commits/s in the burst | Share of the capacity | Commit p99, ms | Refusal p99, ms | Objective met again after |
|---|--:|--:|--:|--:|---|---|---|
| 2b3a38ff | 107,730 | 27.0 | 107,000 | 99% | 397; 68 to 201 | 303; 13 to 45 | Not within 5 s |
| 6850d91a | 95,182 | 31.5 | 123,000 | 130% | 473; 63 to 83 | 315; 13 to 14 | 1 s |
| 2b3a38ff | 110,111 | 26.8 | 101,000 | 91% | 352; 66 to 195 | 221; 13 to 44 | Not within 5 s |
| 6850d91a | 93,943 | 30.6 | 117,000 | 124% | 285; 63 to 80 | 164; 12 to 15 | 1 s |

- **The measured capacity of 0.5.0 is 13% lower, which may be a regression.** It is a closed loop of 6 s, after 20 s of load on new nodes. The cause was not traced.
  Candidates are the [compiler's options](../decisions/compiler-time.md), and the more frequent checkpoints, of which such a short window may hold one or none.
- The offered rates follow each run's capacity, so 0.5.0 had a lighter load in the burst and after it. That flatters its share and its recovery.
- `InlineSmallCode=1000` is not the cause, as far as this machine can tell. In alternating runs of 15 s at 954a1de3, the capacity was 81,011, 79,549 and 104,822 with it, and 72,853, 98,017 and 81,666 without it. One build varies by 30% there, so the 13% of two pairs prove no regression either.

## Histories

Two independent testers (models) checked recorded histories of builds from d036a02b to b96dcbb2 on real processes.

| Part | Calls | Faults | Result |
|---|--:|---|---|
| Restarts and checkpoints: three replicas, two shards, eviction, and the upgrade from 2b3a38ff with a rollback | 0.8M | 160 kills, pauses and forced checkpoints | No wrong answer; [one early "forgotten"](../bugs/requests/forgotten-within-lifetime.md), and the known `eviction-shortens-snapshots` |
| Gateways and clients, also mixed with 2b3a38ff | 2.9M | 152 slowdowns, kills, pauses, cuts and resets | No violation |

Neither covered small disks, several stripes, or reads at other gateways during a standby's failover.
