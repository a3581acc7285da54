# The append path

## Problem

On the **direct** path a gateway gets an offset and then writes its entry. [Scaling out](../measurements/scale-out.md) showed two costs.
Release is in order, so a gateway that loses its CPU between the two steps stalls every client. And each batch is an entry,
which costs three acknowledgements and a push to every reader, on machines that are limited by their packet rate.

## Options

The plan was to send the batch to a stripe together with the request. But an offset fixes the stripe, and requests arrive
in no particular order of stripes. These ways out were compared on paper:

| Option | Why not |
|---|---|
| Skip offsets as no-ops | With n stripes there are (n-1)/2 per batch, and every layout lists the no-ops of its segments |
| Skip offsets with empty entries, per batch | Several more entries for each one, when entries are the cost |
| Tell each gateway its next stripe | Requests still overtake each other, and a paused gateway's turn is a hole again |
| Record the stripe of each offset | Recovery, repair, the index, backups and readers all compute it from the offset |

Each would also add three sent packets per batch at the sequencer, whose machine was the bottleneck. What avoids that is
**merging**: the batches of many gateways share one entry per interval. Two designs with merging were built.

## First attempt: relay through the sequencer

The gateway sent the whole batch to the sequencer, which filtered, merged and wrote it (commits 2cce8e2 and c5728c6). It
needs no choice of stripe and no memory at the replicas, and it has the fewest packets of all. I knew that it sends three
copies of the log from one machine. I chose it anyway, because the cluster then reached only 35,000 to 70,000 commits/s
and packets looked far more expensive than bytes. That was the wrong guess: within the hour, other changes had tripled the
rate.

On separate machines (24 gateways, 3 stripes, TLS, 51,000 commits/s) a commit took 15.5 ms against 19 ms on the direct path,
and p99 was 53 against 58 ms. But the sequencer moved 85 MB/s, or 1.7 KB per commit, and from 74,000 commits/s on batches
exceeded the relay's limit of 32 KiB. The target would need 420 MB/s on a machine that carries 220. The merge also cost the
sequencer 1.4 us per record, against 0.15 us for the filter alone. Commit e79414a removed it.

## Second attempt: staging

The gateway sends the batch to the replicas of its stripe. Once per interval the sequencer filters what is waiting and
sends each stripe one `Bind`, which names the batches and the refused records. Each replica merges them, at 0.2 us per
record. With merging, the objection to empty entries disappears: a round has at most one per stripe, and a busy cluster
needs few.

| Question | Answer |
|---|---|
| Refused records | Replicas drop them before they store the entry, so the log holds none |
| A batch without a request | It is evicted after 2 s, or beyond 64 MiB |
| A request without its batch | The `Bind` waits. If f+1 replicas never get the batch, the offset is a hole for all of its gateways |
| A gateway that keeps causing that | The sequencer cannot tell which one it is. Each gateway of a hole gets direct grants for a random time, which doubles if it fails again within a second |
| A request without a reply | It may have taken effect, so its records are appended again as resubmissions (rule 9) |
| A duplicate request | Dropped by request id. The first draft remembered ids per connection, which is wrong: the simulator's network can deliver a duplicate on a new one |
| Balance | A gateway keeps to one stripe, whose packets its read barriers share. Full batches and checkpoints go direct, so bulk loads spread. Gateways with unequal loads still fill the stripes unequally |

A mutant without the duplicate check passed 200 seeds, because the client table hides a second copy unless the filter
judges the two differently. The oracle now requires that no batch is in the log twice, and the mutant fails within 12 seeds.

A review then found that the model was narrower than the code. It bound a request in the step that accepted it, so
the batches of one gateway were always bound in the order of their ids. The sequencer queues them by stripe, and a later
one can get the earlier offset. The conformance test could not show this, because it numbers requests as they are bound.
With the two steps separated, every property still holds. The searches with 3 replicas and 2 offsets passed 31 million
states without finishing. Since all replicas are sent the same `Stage` and `Bind`, one flag per batch and per offset
replaces one per replica, and they finish with 0.5 and 6.5 million.

## In the simulator

`AppendPathBenchmark`: 33 gateways, 5 stripes, 12 readers, round trips of 2 ms, 30,000 blind writes a second for 5 s, timed at
the client. The simulator charges no CPU time, so it shows hops and packet counts but not what packets cost. Its gateways
share a clock, so their batch slots are aligned, and rounds are fewer and fuller than on real machines.

| | Direct | Relay, 1 ms | Staged, 1 ms | Staged, 2 ms |
|---|--:|--:|--:|--:|
| p50, ms | 12.1 | 10.8 | 11.0 | 11.6 |
| p99, ms | 15.6 | 14.3 | 14.6 | 15.3 |
| Per batch (5,880 a second): `Write` or `Stage` | 3 | 0.25 | 3 | 3 |
| `Bind` | | | 1.05 | 0.89 |
| `Acknowledge` | 1.8 | 0.25 | 1.03 | 0.88 |
| `PushEntry` | 12 | 1.0 | 4.2 | 3.6 |
| `Release` | 2.2 | 1.06 | 2.1 | 1.8 |
| Packets a second: sequencer, out | 19,600 | 9,700 | 20,300 | 17,600 |
| sequencer, in | 17,800 | 8,700 | 13,300 | 12,400 |
| all storage nodes, out | 82,500 | 8,700 | 31,600 | 27,200 |
| all storage nodes, in | 18,800 | 2,600 | 25,000 | 24,000 |

Then a random node was paused for 10 to 100 ms, 20 times a second, with the same pauses for each path:

| Seeds 1, 2, 3 | Direct | Relay, 1 ms | Staged, 1 ms |
|---|---|---|---|
| p90, ms | 20.2, 19.9, 19.8 | 13.7, 13.7, 13.6 | 14.2, 14.0, 13.9 |
| p99, ms | 78, 73, 77 | 75, 72, 75 | 73, 69, 76 |
| Holes | 16, 44, 17 | 0 | 0 |

The gain is at p90. The p99 hardly moves, presumably because more than 1% of the commits pass through a paused gateway or
sequencer themselves, which no append path can help.

Each change by itself, measured on the relay before gateways had batch slots (25,000 batches a second):

| | p50, ms | Sequencer's packets out, a second |
|---|--:|--:|
| Direct | 9.4 | 67,100 |
| One hop less, with an interval of 0 | 8.1 | not recorded |
| Merging for 1 ms | 8.0 | 33,600 |
| Replies without a refusal wait for a shared packet | 8.0 | 16,700 |

At 100 commits a second staging still saves its hop (p50 7.7 against 8.8 ms), but writes three entries per commit.

## On one machine

4 gateways, 2 stripes, TLS, `onsale` at scale 0.01 and about 10,000 commits/s for 12 s, with one gateway stopped for 50 ms
every 0.9 s. The paths alternated on 8 CPUs of a shared machine with a load average of 30 to 58. Every audit passed, with
0.998 to 1.002 log records per commit. The noise exceeds any difference, as expected where a hop costs almost nothing.

| | Direct | Staged, 1 ms |
|---|---|---|
| Cold p50, ms | 15.5, 13.4, 10.8 | 18.0, 12.6, 13.6 |
| Cold p99, ms | 76, 61, 44 | 66, 38, 68 |
| Longest commit gap, ms | 137, 55, 30 | 24, 14, 112 |
| Server CPU per commit, us | 562, 587, 536 | 560, 587, 616 |

## On separate machines

24 gateways, 3 stripes, TLS, 40M records and 60,000 connections. The path changed every 7 s while the load ran. Two of the
gateways lost half of their CPU time to the host. Each figure is the mean commit latency at the gateways in ms, and in
parentheses the median over generators and seconds of the cold p99.

| Commits/s | Direct | Staged, 1 ms | Staged, 2 ms |
|---|---|---|---|
| 39,000 | 21.5 (65) | 14.0 (50) | |
| 72,000 | 19.5 (94), 29.3 (86) | 17.6 (114) | 15.7 (61) |
| 105,000 | 41.2 (150), 40.0 (132) | 21.3 (78), 32.9 (122) | 33.0 (111) |
| 143,000 offered | 125 (416), 62.7 (225); 124,000 and 134,000 committed | 54.0 (196) | 39.3 (162) |
| 73,000, three more gateways stopped for 40 ms each second | 24.8 (77), 19.2 (64), 19.7 (57) | | 19.0 (80), 19.0 (60), 10.9 (41) |

The direct path left 3 to 114 holes a second, and staging 0 to 7. One further staged sample, 101 ms with 105 holes a second,
fell into a burst of checkpoints. On an earlier cluster, two starved gateways had raised every client's commit latency on the
direct path from about 24 to 70 ms.

## Decision

Staging at 2 ms is the default when the nodes are on several hosts. On one host the direct path stays the default, since
there a hop costs almost nothing and three replicas would merge on the same CPUs; `bind_interval_micros` overrides both. The
direct path is needed in any case, for checkpoints, full batches and gateways that have just caused a hole.

## Staging on one host too

The guess that three merges on the same CPUs outweigh a hop was never measured on a quiet machine. After the merge had become [twice as cheap](record-bytes.md), it was:
setup `baseline` at scale 0.1 with 4,096 clients, three alternating runs of 12 s, all audited.

| Path | 1,000 commits/s | Server CPU per commit, us | Cold p50, ms | Cold p99, ms |
|---|---|---|---|---|
| Direct, batches and barriers every 1 ms | 172, 182, 186 | 40.1, 38.1, 36.7 | 11.3, 10.5, 10.2 | 26.6, 26.5, 25.7 |
| Direct, every 2 ms | 177, 168, 181 | 36.9, 39.4, 33.8 | 10.8, 11.2, 10.9 | 28.2, 29.4, 27.5 |
| Staged, binds every 1 ms | 187, 184, 190 | 37.3, 37.7, 36.5 | 9.9, 10.3, 9.9 | 25.7, 24.7, 24.1 |
| Staged, binds every 2 ms | 180, 183, 192 | 38.1, 36.8, 33.9 | 10.4, 10.2, 9.7 | 25.9, 25.3, 23.8 |

The two readers were saturated in every run, which hides any larger difference in throughput. Staging is at least as fast, so it is now the default on one host too, at 1 ms.
Single runs on a loaded machine had suggested 15% less CPU, which was noise.

**It costs disk space.** In the scenario of `refusesNoCommitOnSharedFileSystem` with four shards, direct appends need 4.3 to 4.4 checkpoints of space, and staged ones 4.55 to 4.6.
The cause was not traced. Clusters on several hosts have always needed that much, so the manual's limit is now 4.6.

Grants have not been deleted. They isolate a gateway after a hole, and the base of `log.pml`, its conformance test and the tests of holes are written in their terms.
Deleting them needs a bound entry of its own for such a gateway, and those rewritten. Most scenario tests still use grants, as do half of the random seeds.
