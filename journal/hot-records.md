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

[The manual](../docs/contention-and-overload.md#measuring-it) has the figures. Two targets remain open.

- From 800 to 8,000 contenders, commits/s went from 72,600 to 56,700, 62,000 to 67,300, 79,000 to 68,300 and 73,200 to
  64,500. The keys are busier, but lost attempts rise from 2.3 to 6 per commit and the read-to-commit time from about 2.1
  to 2.6 ms. A backoff that grows fourfold per step gave 4.1 lost attempts and 62,900 commits/s, but 21,200 with 800
  clients. That was one run, on six server CPUs, and showed no gain, so the backoff stays.
- The cold p99 over 6 s was 17, 18 and 42 ms in `onsale`, 5 and 8 ms in `contended` with about as many commits, and 21, 9
  and 10 ms without hot traffic. The order was always `onsale`, cold only, `contended`, so warm-up and checkpoints may explain
  more than hot records do; they were not separated. The third `contended` run refused 30,000 transactions/s at 70,000
  commits/s. Its cause is unknown, and the client's smaller window under overload is not ruled out.

A closed loop of `browse` is no measure of capacity: each commit starts ten more transactions, and 207,000/s were refused.
