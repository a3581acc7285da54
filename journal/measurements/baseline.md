# Baseline

Commit `246be2e` is the first that does the whole job: separate processes, three replicas with fsync, checkpoints and
trim, and `onsale` through the Java client with its audit. Later versions are measured against it.

```sh
taskset -c 0-13 bin/sealstore local start --dir /var/tmp/baseline
taskset -c 0-13 bin/sealstore bench onsale --config /var/tmp/baseline/cluster.toml \
  --clients 2048 --connections 8 --threads 4 --warm-up 10 --duration 15
```

Scale 0.1, closed loop, on 14 CPUs of a 32-core AMD EPYC virtual machine that ran nothing else. Its host had other
tenants, so the last column gives the seconds that the virtual CPUs waited for the host during the run.

| Run | Commits/s | Cold p99 | Hot p99 | Server CPU per commit | Audit | Waited for the host |
|---|---|---|---|---|---|---|
| 1 | 26,747 | 124 ms | 157 ms | 152 us | passed | 318 s |
| 2 | 81,728 | 37 ms | 48 ms | 66 us | passed | 50 s |
| 3 | 142,184 | 20 ms | 22 ms | 47 us | passed | 0.3 s |

Only the third run had a quiet host. The same code varies by 5x with the host's load, which is far more than any single
change since has gained. So a comparison means something only if its runs alternate and the waits are similar.

## Against the baseline

The same command on both, alternating, with a 15 s warm-up, 12 s runs and a second busy cluster on the same machine and
disk. The later version is `fc04532`, which still filled log files with zeros under load.

| | Commits/s | Cold p99, ms | Server CPU per commit, us |
|---|---|---|---|
| Baseline | 107,961; 101,710; 138,909 | 33; 85; 25 | 55; 54; 42 |
| `fc04532` | 76,067; 179,405; 105,166 | 168; 15; 74 | 47; 32; 37 |

CPU per commit fell by about 30%, but the median throughput did not rise: in the slow runs both clusters stalled
together, which led to the change in `storage-fsync.md`.

`b9f3125` has that change. It alternated with the baseline on a quiet machine, and all six audits passed:

```sh
scripts/throughput-benchmark baseline --launcher CHECKOUT/bin/sealstore
```

| | Commits/s | Cold p99, ms | Hot p99, ms | p99.9, ms | Server CPU per commit, us |
|---|---|---|---|---|---|
| Baseline | 183,084; 186,032; 191,706 | 10.6; 10.5; 10.2 | 14.5; 13.9; 13.7 | 16.2; 15.7; 15.7 | 34.7; 33.7; 32.8 |
| `b9f3125` | 222,309; 223,378; 226,102 | 11.5; 11.3; 11.5 | 11.1; 11.1; 11.3 | 20.2; 18.4; 19.8 | 25.8; 25.7; 25.3 |

The medians show 20% more commits for 24% less CPU per commit. The cold p99 is 1 ms worse and the p99.9 is 4 ms worse. The
baseline itself is much faster here than in the first table, with a longer warm-up and with memory touched beforehand.

`113b8cc` alternated with the baseline in the same way, and on another quiet machine with `b9f3125`, there with
`--local-options '--gateways 2'`. All twelve audits passed.

| | Gateways | Commits/s | Cold p99, ms | Hot p99, ms | p99.9, ms | Server CPU per commit, us |
|---|--:|---|---|---|---|---|
| Baseline | 2 | 178,452; 179,393; 188,246 | 10.6; 11.0; 10.2 | 14.8; 14.7; 14.1 | 16.6; 16.5; 16.1 | 35.3; 34.8; 33.5 |
| `113b8cc` | 3 | 220,139; 210,736; 207,615 | 12.3; 13.1; 13.2 | 11.7; 12.7; 12.5 | 18.9; 20.2; 21.6 | 30.7; 32.1; 32.8 |
| `b9f3125` | 2 | 206,428; 211,377; 218,256 | 12.2; 13.8; 11.5 | 12.0; 12.7; 11.3 | 18.2; 23.4; 20.1 | 28.1; 27.0; 26.2 |
| `113b8cc` | 2 | 219,705; 226,663; 224,536 | 11.1; 10.9; 11.4 | 11.0; 10.8; 11.1 | 18.4; 16.1; 16.1 | 26.4; 25.6; 25.6 |

With its defaults, `113b8cc` commits 17% more than the baseline for 8% less CPU per commit, at a cold p99 that is 2.5 ms worse.
The CPU looked like a regression from 25.7 us, hence the second pair. With equal gateways the code is 6% faster than `b9f3125`, so the
difference is the [third gateway](../decisions/gateway-failover.md#three-gateways-by-default).

## The cost of the operational features

Security, HTTP, metrics and the change feed were built at the same time as much of the speed work, so no commit differs
from its parent by them alone. Instead, `546eb94` was compared with a copy that had no HTTP listener, access check,
latency sampling, feed service or verdict history. The copy kept the counters and gauges, which `status` and the benchmark
read. The command is the one above with a 15 s warm-up and 12 s runs, alternating, on an otherwise idle machine, without TLS.

| | Commits/s | Server CPU per commit, us |
|---|---|---|
| Without the features | 150,873; 174,256; 189,977; 177,243 | 42.8; 34.5; 31.7; 34.2 |
| With them | 181,920; 187,715; 199,586; 182,295 | 33.8; 31.9; 29.9; 32.9 |

While nobody uses them, they cost nothing that this can resolve: the medians differ by 5% in their favor, which is inside
the range of the runs. [TLS](../decisions/tls.md) has a cost of its own.
