# Fault runs

[The last section](#version-040) has the runs behind the [manual's summary](../../docs/fault-testing.md#what-a-fault-costs). The first are of version 0.1.0, before
[failover by completion](../decisions/end-to-end-failover.md), which removed the gradual return, and [rolling checkpoints](../decisions/rolling-checkpoints.md).

## What a fault costs

```sh
scripts/fault-benchmark --clients 2048 --connections 4 --threads 4
```

The script measures the closed-loop capacity of `onsale` on a new default local cluster with 4M records, offers 70% of
those visits per second, and keeps each fault in force for 7 s. A slow node runs for 5 ms of every 25 ms.
A fault starts 6 s after the previous one has ended, when a restarted node can still be catching up.

The table has three runs in their order, with the cluster and its load generator on 14 CPUs of a 32-core virtual machine
whose other CPUs and disk were shared. The capacities were 174,000, 154,000 and 236,000 commits/s, and the loads 124,000, 124,000
and 166,000. No run had a timeout or an unknown outcome, and every audit passed. Bold values miss their target.

| Fault | Target gap | Longest commit gap, ms | Seconds until one meets the objective (target 5) | Seconds of the 7 that miss it | Refused transactions |
|---|---|---|---|---|---|
| None | | 23, 23, 7 | 0, 0, 0 | 0, 0, 0 | none |
| Sequencer killed | 300 ms | 95, 104, 107 | 1, 1, 1 | 1, 1, 2 | none |
| Sequencer killed with 5,000 holes | 300 ms | 125, 101, 82 | 1, 1, 1 | 1, 1, 1 | none |
| Sequencer paused | 1 s | 532, 552, 490 | 3, 2, **6** | 3, 2, 6 | none |
| Sequencer cut off, three times in a fourth run at 99,000 commits/s | 1 s | 499, 507, 463 | 3, 2, 1 | 3, 2, 1 | none |
| Storage node killed | 100 ms | 27, 17, 35 | 1, 0, 0 | 4, 1, 3 | 0, 0, 77,000 |
| Storage node paused | 100 ms | 77, 8, 27 | 5, 0, 0 | 5, 0, 1 | 94,000, 0, 0 |
| Storage node slow | 100 ms | 20, 7, 15 | 0, 0, 0 | 0, 0, 0 | none |
| Reader killed | 100 ms | 18, 11, 61 | 0, 3, 1 | 0, 4, 4 | none; 155,000 after the third run's restart |
| Reader paused | 100 ms | 36, 9, 7 | 1, 0, 0 | **6**, 0, 0 | 105,000, 0, 0; 39,000 more after the first run's pause |
| Reader slow | 100 ms | 24, 51, 40 | **6**, 5, 5 | **6**, **6**, 5 | 30,000, 0, 6,000 |
| Gateway killed | 100 ms | 16, 35, 12 | 1, 0, 1 | 1, 0, 1 | none |
| Gateway paused | 100 ms | **166**, 78, 33 | **over 7**, 4, 2 | **7**, 4, 2 | 77,000, 0, 0 |
| Gateway slow | 100 ms | 26, 21, 21 | 2, 1, 2 | 2, 1, 2 | 16,000, 0, 0 |

The gap is that of all clients together. The script also prints it for each thread, which here is one connection. That was
measured in seven other runs on the same CPUs, at 81,000 to 137,000 commits/s and with gateway faults only, such as
`--faults kill:gateway none:gateway kill:gateway none:gateway pause:gateway`.

| Fault | Gap of its own clients (target 1 s) | Gap of other clients (target 100 ms) | Seconds until one meets the objective |
|---|---|---|---|
| Gateway killed, 12 times | at most 65 ms | at most 33 ms | 0 to 2 |
| Gateway paused, 7 times | 678 to 699 ms | at most 41 ms | 1 to 3 |

A transaction can wait longer than the gap, because the backlog drains afterwards: the p99.9 latency of a pause's worst second
was 786 to 1,004 ms in these runs, and 1,049 and 1,343 ms in the two runs of the first table without refusals.

- **One reader of two barely carries this load.** Its thread is 90-100% busy while the other is down, slow or catching up,
  which takes about 20 s after a restart. The pauses of the gateway and of the storage node fall into that time. Size the
  readers for the loss of one: one run with `--reader-replicas 3` at 133,000 commits/s met every target in the three reader faults, without a refusal.
- **A restarted gateway is slow until it has compiled its code.** Connections therefore returned gradually:
  six returns refused nothing, with a p99.9 latency of up to 167 ms. The first table was measured without that, and the
  refusals during its third run's killed storage node began when clients returned.

The [journal](../decisions/failure-detection.md#the-suite-with-three-gateways) has the evidence and earlier runs.

For the holes, an ordinary log client takes 5,000 offsets, writes none, and kills the sequencer. The script fails unless
the sequencer had filled none and the next layout lists each as a no-op. Taking them is 27 to 31 ms of the gap.

`--faults isolate:sequencer` puts the proxies of `chaos` on the links of the sequencers, and holds all bytes of the
active one.

## A reader far behind

```sh
scripts/lag-benchmark --clients 2048 --connections 4 --threads 4 --scale 0.25    # or --trim
```

Under the same load, the script pauses a reader for 5M transactions, times its return to the end of the log, and runs
`log verify`. The target is three times the append rate. Each row is one run on 14 CPUs with 10M records, and neither found a
difference between the readers.

| Case | Transactions behind | Caught up after | Transactions/s | Appended/s |
|---|--:|--:|--:|--:|
| Replay | 5.0M | 17.1 s | 393,000 | 99,000 |
| `--trim`, a restore beside a new checkpoint | 8.9M | 17.9 s | 625,000 | 125,000 |

## Without a fault

```sh
scripts/throughput-benchmark baseline --bench-options '--rate 150000 --duration 1800'
```

One run of `113b8cc` on 14 CPUs, at 70% of the 190,000 commits/s of a closed loop. For 710 of its seconds, 30 simulator threads
competed for those CPUs by mistake. [A run on a busier host](../decisions/storage-fsync.md#thirty-minutes-without-deletions) was worse.

| Measure | Result |
|---|---|
| Load | 133,983 commits/s, no refusal, timeout or unknown outcome, audit passed |
| Epoch changes | None |
| Peak disk use of all nodes in each 90 s | 10,758 to 10,831 MiB |
| Resident memory of all nodes | 8,077 MiB at the start, 8,704 at minute 15 and 8,823 at minute 30 |
| Latency objective, whole run | **Missed**: cold p99 35 ms, hot p99 34 ms, p99.9 65 ms |
| The other 1,089 s, with checkpoints and trims | Cold p99 was within 25 ms in 1,081 of them |

## Version 0.2.0

These runs had 14 CPUs of a shared virtual machine, and 2,048 clients. No run had a timeout or an unknown outcome, and every audit passed.

**Faults**, on `95a1b646` at 100,113 commits/s, with nothing else on the machine. The measured capacity was only 140,410/s, so the host was probably busy.

| Fault             | Gap ms | p99.9 ms | Objective s | Rejected | Return gap ms | Gap by thread ms |
| ----------------- | -----: | -------: | ----------: | -------: | ------------: | ---------------: |
| none:gateway      |     13 |       23 |           0 |        0 |            16 |      14 15 14 14 |
| kill:sequencer    |    119 |      208 |           1 |        0 |            19 |  123 119 120 121 |
| pause:sequencer   |    519 |      680 |           2 |        0 |           155 |  519 523 523 520 |
| holes:sequencer   |    141 |      222 |           1 |        0 |            15 |  142 145 147 142 |
| kill:gateway      |     49 |       71 |           1 |        0 |            12 |      55 49 50 54 |
| kill:storage      |     54 |      334 |           0 |        0 |            21 |     69 70 109 55 |
| kill:reader       |     22 |       73 |           1 |        0 |            21 |      24 28 32 22 |
| pause:gateway     |     89 |  refused |           3 |    33017 |            38 |     89 90 740 90 |
| pause:storage     |     32 |       58 |           3 |        0 |            32 |      32 33 33 38 |
| pause:reader      |     26 |       66 |           0 |        0 |            13 |      26 36 35 28 |
| slow:gateway      |     49 |  refused |           5 |    60252 |            27 |      51 49 77 51 |
| slow:storage      |      9 |       51 |           0 |        0 |            10 |      10 10 10 10 |
| slow:reader       |     77 |      112 |           3 |        0 |            25 |      77 78 77 78 |

An earlier run, on `810fa107` at 98,435 commits/s, shared the machine with builds and tests. It missed the gap for a paused gateway, and three times the objective.

| Fault             | Gap ms | p99.9 ms | Objective s | Rejected | Return gap ms | Gap by thread ms |
| ----------------- | -----: | -------: | ----------: | -------: | ------------: | ---------------: |
| none:gateway      |     16 |       33 |           0 |        0 |            14 |      17 22 18 17 |
| kill:sequencer    |    131 |      266 |           1 |        0 |            16 |  134 134 132 135 |
| pause:sequencer   |    525 |      623 |           2 |        0 |            42 |  525 526 527 525 |
| holes:sequencer   |    126 |      178 |           1 |        0 |            12 |  126 130 126 126 |
| kill:gateway      |     52 |       95 |           3 |        0 |            14 |      81 53 80 81 |
| kill:storage      |     93 |  refused |           1 |     3761 |            22 |    94 102 105 93 |
| kill:reader       |     24 |       92 |           1 |        0 |           112 |      26 28 28 27 |
| pause:gateway     |    122 |      991 |           - |        0 |            83 |  123 122 790 123 |
| pause:storage     |     43 |       87 |           - |        0 |            42 |      49 45 44 46 |
| pause:reader      |     25 |       54 |           0 |        0 |            13 |      27 25 26 26 |
| slow:gateway      |     28 |  refused |           - |    36332 |            25 |     42 42 146 42 |
| slow:storage      |     15 |       77 |           1 |        0 |            22 |      20 20 20 23 |
| slow:reader       |     50 |       71 |           4 |        0 |            61 |      51 52 52 50 |

**A reader far behind**, on `94a35246`, with 10M records and the log on `tmpfs`, beside the next run. `log verify` found no difference.

| | Behind | Caught up in | Replayed/s | Appended/s | Ratio (target 3) |
|---|--:|--:|--:|--:|--:|
| Paused | 5.0M | 22.0 s | 356,594 | 128,266 | **2.8** |
| Past a trim, with a restore | 10.4M | 20.5 s | 636,747 | 128,665 | 4.9 |

**30 minutes without a fault**, on `94a35246`, at 170,000 visits/s and 148,744 commits/s. There was no epoch change. Disk use stayed within 7 MiB of 17,110.
Resident memory of all nodes rose from 10.9 to 11.6 GB in the first 9 minutes, and by 0.1 GB in the other 21.

The objective was **missed**: the cold p99 was 28.5 ms, and 1,251 of 1,800 seconds met it.

- Seconds 4 and 5 refused 118,000 transactions. The nodes had not warmed up, and the test suite was running on the other CPUs.
- From minute 2 to minute 17, with checkpoints and trims throughout, all but 5 seconds had a cold p99 within 25 ms.
- Minutes 18 to 29 had up to 55 ms, and then the latency fell again. Little else ran on the machine for most of that time, and the fault run's low capacity followed it.
  A busy host is the guess; it was not traced.

## Version 0.4.0

The product of `cec51e00`, on a 32-core AMD EPYC virtual machine that ran nothing else. Each group of rows is one run on a new cluster. None had a refusal, a timeout or an unknown outcome, and every audit passed.
"Back" is the first second whose cold p99 is within 1.25 times of before. That p99 varies between 10 and 50 ms without a fault, so the column is noisy: after the sequencer's pause, the third second had 14 ms against a limit of 13.

| Capacity; load, 1,000 commits/s | Fault | Gap, ms | p99 before | Worst p99 | Back, s | Gap at the return, ms |
|---|---|--:|--:|--:|--:|--:|
| 180; 139 | pause:sequencer | **429** | 11 | 614 | **5** | 21 |
| | kill:sequencer | 89 | 15 | 206 | 1 | 14 |
| 245; 175 | slow:gateway | 36 | 35 | 324 | 2 | 8 |
| | slow:reader | 7 | 16 | 14 | 0 | 34 |
| | pause:gateway | 7 | 14 | 426 | 1 | 8 |
| 199; 150 | pause:storage | 29 | 13 | 32 | 4 | 39 |
| | pause:reader | 6 | 12 | 11 | 0 | 7 |
| | kill:storage | 11 | 12 | 17 | 2 | 28 |
| 204; 157 | kill:gateway | 12 | 15 | 18 | 0 | 32 |
| | kill:reader | 8 | 11 | 12 | 0 | 17 |
| 159; 90 | pause:site | 482 | 13 | 655 | 1 | 21 |
| | kill:site | 110 | 10 | 188 | 2 | 32 |
| 238; 217 | none, at the closed loop's visits per second | 49 | 18 | 142 | | |

The capacity is that of a closed loop with 4,096 clients, which varies by half between runs and understates what an open loop carries.
The paused sequencer misses its target by 29 ms: 333 ms of silence, and then the 90 ms of a killed one. A shorter timeout was not tried, because [false suspicions](../decisions/failure-detection-as-one-mechanism.md#a-sequencer-that-is-busy-not-slow) under overload cost more.
