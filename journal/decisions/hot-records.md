# Hot records on a real cluster

All figures are from a ten-process local cluster on 18 CPUs that other work oversubscribed two to five times. Rates and
latencies varied up to sevenfold between equal runs. Ratios within a run were stable, so only they support conclusions.

## Each mechanism off and on

`bench contended --hot-share 1`: a closed loop that increments 200 keys. Variants were local edits, alternated, with three
runs of 2 s each. Utilization is commits/s divided by 200 / (read-to-commit time).

| Variant | Clients | Utilization | Lost attempts per commit | Log records per commit | Fewest commits of a client |
|---|---|---|---|---|---|
| no filter, so no reservations | 400 | 55-60% | 1.4-1.6 | 2.55-2.62 | 8-34 |
| | 4,000 | 81-88% | 12-13 | 14.4-16.7 | 0 |
| filter | 400 | 68-71% | 1.5-1.6 | 1.02-1.05 | 15-41 |
| | 4,000 | 95-99% | 12-16 | 1.02-1.07 | 0 |
| and reservations | 400 | 60-68% | 1.7-2.3 | 1.02-1.09 | 2-61 |
| | 4,000 | 65-77% | 13-29 | 1.02-1.08 | 0-3 |
| and backoff (the product) | 400 | 60-69% | 1.4-1.5 | 1.02-1.11 | 3-61 |
| | 4,000 | 71-86% | 5.2-5.4 | 1.03-1.04 | 0-2 |

- With 400 clients that choose among 200 keys at random, a third of the keys are idle (400 / 599 are busy, by
  calculation), so that row cannot reach 70%. Utilization rises with ten times the contenders.
- Log records are counted over a slightly longer interval than commits, which inflates runs this short. Runs of 16 s of
  `onsale` with the product gave 1.001 to 1.003.
- Reservations cost throughput. Two seconds are too few to prove that nobody starves: the mean is 3 to 6 commits per
  client. In the two faster runs with backoff every client committed, which never happened without reservations.

## The backoff

The first run with 4,000 clients lost 22 attempts per commit. Each commit woke all 20 contenders of its key, and a
refusal for a reservation was retried at once. That load lengthens the read-to-commit time, which bounds the key.

A backoff that grows with every conflict would delay the oldest transaction, the one that the key is reserved for. So only
a record that meets another's reservation backs off, and the filter reports that even if the record also has a real
conflict. The signal is a position equal to the record's snapshot, so no format changed. Time slots assigned by the
sequencer were considered and not built: they need state per key and a new reply field.

A blind write could fail with `CONFLICT` when it had only one attempt. The client now sends the same record again, with
its origin as its age.

## Targets not established on the busy machine

| Target | Measured | |
|---|---|---|
| Cold p99 at most 1.25 times its value without hot traffic | 33-251 ms without, 22-1,507 ms in `onsale`, 21-148 ms in `contended` | The machine's noise exceeds the effect. |
| `inventory` at 100,000 commits/s | 50,000-76,000 at 24-26 us of server CPU each, with 2,048 clients; 7,800 on a cold cluster; 117,000 in the quietest run, which sold out halfway | Every audit passed. A sold-out purchase still takes a log record. |
| `browse` read-only p99 of 10 ms | 13-182 ms at 7,000-12,000 read-only transactions/s | Every snapshot check passed. |

Paid bookings stay from run to run, so compare runs on fresh clusters.

## On a quiet 32-core virtual machine

[The next section](#runs-of-version-010) has the figures. Two targets remain open.

- From 800 to 8,000 contenders, commits/s went from 72,600 to 56,700, 62,000 to 67,300, 79,000 to 68,300 and 73,200 to
  64,500. The keys are busier, but lost attempts rise from 2.3 to 6 per commit and the read-to-commit time from about 2.1
  to 2.6 ms. A backoff that grows fourfold per step gave 4.1 lost attempts and 62,900 commits/s, but 21,200 with 800
  clients. That was one run, on six server CPUs, and showed no gain, so the backoff stays.
- The cold p99 over 6 s was 17, 18 and 42 ms in `onsale`, 5 and 8 ms in `contended` with about as many commits, and 21, 9
  and 10 ms without hot traffic. The order was always `onsale`, cold only, `contended`, so warm-up and checkpoints may explain
  more than hot records do; they were not separated. The third `contended` run refused 30,000 transactions/s at 70,000
  commits/s. Its cause is unknown, and the client's smaller window under overload is not ruled out.

A closed loop of `browse` is no measure of capacity: each commit starts ten more transactions, and 207,000/s were refused.

## Runs of version 0.1.0

`scripts/load-benchmark` ran the scenarios on a new default local cluster with 4M
records. These are its ranges over three runs with two gateways on a quiet 32-core virtual machine. A cluster and its load generator
shared 14 CPUs, beside a second such pair on 14 others. Every audit passed.

| Scenario | Target | Measured |
|---|---|---|
| `onsale` and `contended` | at most 1.02 log records per commit | 1.00 |
| `cold-latency`, at half the capacity in visits | cold p99 at most 1.25 times its value without hot traffic | **Not met reliably.** 9-21 ms without. `onsale`: 0.8, 2.0 and 4.3 times that. `contended`: 0.3 and 0.9 times, and one run that refused 30,000 transactions/s |
| `contenders`, 800 clients on 200 keys, four runs | 70% of 200 / (read-to-commit time) | 76-79%; 62,000-79,000 commits/s; at least 390 commits per client in 6 s |
| `contenders`, 8,000 clients, four runs | no lower, and no client starves | 83-85%, but 57,000-68,000 commits/s, **12-22% fewer in three runs**; at least 19 commits per client; p99 590-830 ms |
| `inventory` | 100,000 commits/s on one counter | 290,000-440,000 |
| `browse` | read-only p99 of 10 ms | 3.3-7.7 ms at 19,000-87,000 read-only transactions/s. Single runs gave 18 ms at 104,000/s and 35 ms at 181,000/s |
| `overload --server-cpus 4`: four times the capacity for 10 s | 90% of the capacity | 119-145%; **70-99%** in the first and worst second |
| | prompt refusals | p99 of 42-57 ms; 240-510 ms in the first second |
| | bounded memory | a gateway's peak grows by 9-16 MiB, to about 510 MiB |
| | latency objective within 3 s | after 1 s |

Capacity is a closed loop of 2,048 clients, 20 s after the load: 88,000-102,000 commits/s on four CPUs. It understates
what the nodes commit in the burst, which is offered less than three times its own throughput. The commits of a burst,
including the `HIGH` ones that pay for or release each hold, have a p99 of 73-184 ms after its first second. The `overload`
rows are from a busy machine, with eight CPUs for the generator.
