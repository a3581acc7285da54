# Small transactions beside large ones, against fc0512e1

One run had suggested a regression: a p99 of 70 ms, where fc0512e1 stayed within 25. `sealstore bench-isolation --duration 6` ran on a new cluster of tolerance 0, on two CPUs of a busy machine.
The versions alternated, with three runs each. Cells are the p99 of the unrelated transactions, in ms, during the first run of that disturbance on the cluster.

| Disturbance | fc0512e1 | da972806 |
|---|---|---|
| `large-commits` | 524, 694, 712 | 321, 353, 210 |
| `large-values`, second run | 36, 41, 37 | 33, 20, 17 |
| `large-scans` | 43, 60, 43 | 23, 37, 37 |
| `old-scans` | 50, 55, 48 | **121, 112, 83** |

Only `old-scans` was worse. It then ran three times in a row on one cluster of each version, with four CPUs: 81, 19 and 22 ms in fc0512e1, and 67, 10 and 14 ms in bc89cad3.
So no lasting regression was found. A first run, whose code is not compiled yet, is several times slower in both versions, which can explain the single figure. Why it is worse on two CPUs was not traced.

`sealstore bench-contention slow-scan` shows the same: the unrelated p99 on a new cluster was 74 and 75 ms in fc0512e1, and 63 and 90 ms in d6b859b1. In the next run it was 20 and 45, against 25 and 20 ms.
