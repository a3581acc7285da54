# The packets at the sequencer's machine

## Problem

At 250,000 commits/s, six of a hold's 13 hops touch the sequencer's machine, and each took twice as long as any other
([the budget](../measurements/latency-budget.md)). A bare datagram shows that the delay is outside the process:

| Bare datagram, beside the load, ms | p50 | p99 |
|---|--:|--:|
| Round trip to an idle layout server | 1.9 to 2.6 | 3.3 to 8.3 |
| To a gateway, a storage node or a reader | 1.9 to 3.7 | 5.7 to 19.6 |
| To the sequencer, at 26,000 to 30,000 packets/s | 5.0 to 7.0 | 13 to 19 |
| To the sequencer, at 19,000 packets/s (one sample) | 3.2 | 9.0 |
| 13 hops and an fsync, through the sequencer's machine | 37.1 | 67.1 |
| The same through an idle layout server | 19.0 | 47.7 |

So 18 ms of a hold were at stake. The last row also bounds what any design with these hops can reach here: **its p99 is already
the objective of 50 ms, with no batching, replay or TLS.**

Per second, the sequencer exchanged 19,200 TCP segments with the gateways, 7,300 with the readers and 10,600 with storage.

## Method

One cluster of 237 server cores ran 253,000 commits/s with 40M records and 60,000 TLS connections. All machines changed a set of
switches every 5 s, by their clocks, so the variants share machines, data and compiled code. Commit `37f7e5c2` has the switches.
Some are unsafe, and serve only to measure a bound. A cell lists each window of a variant, of which there are only one or two.
Two windows of one variant differ by up to 8 ms at the median, so **smaller differences are not shown to be real.** The stage
times and packet counts are far steadier. Packets are those of the sequencer's network device, in both directions.

## What was measured

| First series | Cold p50 | Cold p99 | Barrier | Append | Packets/s |
|---|---|---|--:|--:|--:|
| Unchanged: slots of 8.2 ms | 46, 42 | 117, 114 | 11.7 | 31.0 | 29,900 |
| Slots of 4.1 ms (after the overload below) | 52, 46 | 131, 189 | 11.7 | 38.0 | 33,400 |
| Slots of 14.4 ms | 42, 38 | 106, 114 | 11.9 | 22.8 | 26,800 |
| Storage acknowledges to the readers; the barrier takes the next offset | 48, 42 | 121, 109 | 10.3 | 24.0 | 21,700 |
| The same; the barrier asks only a stripe | 41, 37 | 111, 108 | 8.2 | 21.6 | 19,700 |
| No barrier at all (unsafe) | 37, 37 | 91, 95 | 0.4 | 27.0 | 26,100 |
| No checkpoints | 44, 37 | 111, 107 | 11.1 | 28.8 | 30,000 |
| No pacing of the loop, and a write after each entry | 42, 40 | 106, 105 | 10.9 | 29.6 | 31,500 |
| CUBIC instead of BBR | 49, 40 | 117, 106 | 11.5 | 31.5 | 29,900 |
| A gateway keeps to one reader per shard, and one source of verdicts | 46, 46 | 122, 122 | 11.3 | 33.1 | 30,100 |
| Pushes spread evenly over the replicas, with no switching | 57, 38 | 192, 101 | 11.1 | 29.5 | 26,300 |
| Loops of the sequencer, storage and readers poll without sleeping | overload | | | | |

| Second series | Cold p50 | Cold p99 | Barrier | Append | Packets/s |
|---|---|---|--:|--:|--:|
| Unchanged | 44, 46 | 119, 116 | 11.8 | 33.0 | 30,300 |
| A: one reply per gateway and round, and acknowledgements on the binds' connection | 41, 49 | 116, 130 | 12.3 | 31.8 | 26,300 |
| B: A, no pacing, early writes | 41, 48 | 120, 126 | 12.3 | 31.6 | 26,700 |
| B, slots of 12 ms | 41, 48 | 114, 127 | 12.9 | 29.6 | 23,600 |
| B, binds every 3 ms and releases every 2 ms | 43, 49 | 116, 169 | 12.3 | 32.5 | 24,600 |
| A, early writes, replay in steps of 64 KiB | 43, 50 | 112, 159 | 11.7 | 33.5 | 25,700 |
| Direct acknowledgements, a stripe's barrier, no pacing, early writes | 39 | 111 | 8.3 | 24.3 | 19,100 |
| The same with no barrier, no checkpoints and slots of 5.3 ms | 32, 35 | 106, 98 | 0.4 | 25.9 | 23,900 |

- **The optimum is flat.** Whatever saves packets by waiting loses in the wait what it gains in the queue.
- **Even the last row misses the objective by a factor of two.** It has 10 hops and is not safe. In nearly every row the p99 is 1.4 to 1.7 times
  the p90, so the tail is the whole path being slow, and no single stall.
- **Checkpoints** cost 2 ms in a reader's queue, and a factor of 1.06 at the p99. The target is 1.2.
- **Wrong guess: uneven pushes.** One replica sent up to 217 MB/s while others sent little, which looked like bad luck. Fixing the
  sources tripled the wait for entries at the readers. They had moved to that replica because it was the fastest.
- **Wrong guess: slow wake-ups.** Polling made the sequencer slower on its own too (p50 25 against 19 ms, on the small cluster below).

## Direct acknowledgements were rejected

They take 9 ms off a commit, and 13% off the p50, but only 6% off the p99. A safe version needs all of the following.

- A reader that releases on f+1 acknowledgements must never meet a marker. So the sequencer must first fence the offset at f+1
  replicas. If one has acknowledged, one is fenced and one is down, it must have the entry forwarded instead.
- The barrier must cover offsets that are not released. Reads then wait 2 to 4 ms longer at the reader, which is why the first variant
  gained nothing. They would also stop whenever any stripe stalls, while today they go on, and a barrier's offset could be discarded by a seal.

That is a second Paxos phase in the safety core and less available reads, for a gain that leaves the objective as far away.

## What was kept

| Change | Gain by itself |
|---|---|
| A gateway's `Watermark` waits for its `Bound` (`RoundReplies`) | 9 to 14% fewer packets. On 186 cores, p99 137 and 141 against 159 and 166 ms; elsewhere within the noise. It replaces a timer. |
| A slot is the round trip to the sequencer, up to 0.17 ms per gateway (`BatchSlots`) | None on these machines, where the limit applies. On a network with a round trip of 0.2 ms, 48 gateways no longer wait 8 ms; that is tested, not measured. It replaces the exception for up to six gateways. |
| Recent request ids in an array | Their tree was 14% of the sequencer's loop, in cache misses. Not profiled again. |

The slot's rule was chosen with `bda9833a`, on two more clusters. Cells are medians of six windows, and of two or three.

| Slot | 6 gateways, 54,000 commits/s: p50, p99 | 33 gateways, 253,000 commits/s: p50, p99 |
|---|---|---|
| None | 18.4, 54 | 51, 190 |
| 0.17 ms per gateway | | 44, 139 (later in the run) |
| 0.5 or 0.7 round trips | 19.2, 57 | 48, 166 |
| One round trip | 19.1, 58 | 49, 195; later 46, 155 |
| 1.5 round trips | 20.9, 63 | 54, 181 |

Without a limit, the round trip alone loses on a small cluster, whose sequencer has no queue.

## Other sizes and a slow machine

| Run, with 40M records and 60,000 TLS connections | Result |
|---|---|
| 186 cores (3 x 4, 12 x 4, 9 x 3, 33 x 3), 125 s, with the switches of the last table | 253,328 commits/s, cold p50 50 and p99 177 ms, hot p99 414 ms, no refusal, audit passed. Gateways' loops were 72% busy. |
| 126 cores (3 x 4, 6 x 4, 6 x 3, 24 x 3), one round trip, 60 s | 235,374 commits/s with 12,780 refusals/s, cold p50 86 ms, audit passed. The six readers' loops were 80 to 90% busy, and lost up to 0.8 cores to steal time. |
| 237 cores, offered 800,000 visits/s on used data, no audit | About 315,000 commits/s, with refusals from 303,000. The readers' loops were 74 to 94% busy, the gateways' 77% and the sequencer's 65%. |
| 237 cores, with half of every CPU taken from the sequencer, a storage node, a reader and a gateway | The sequencer moved after 6 s. In 12 s, 58,000 transactions were refused. Then the p99 was as before, 130 to 160 ms, with the machines still slow. |

The ceiling is the readers' single thread: each replays every commit, which is about half of its time, and also serves reads.

## The run of 600 s

`6ddd48bd`, on 237 cores whose nodes had warmed up, committed 256,281/s at a cold p50 of 40.7 and a p99 of 113 ms. The run before these changes had 49 and
133 ms, on other machines, so most of that difference may be the sequencer's machine. The hot p99 was worse, 274 against 194 ms, at 96,000 against
80,000 conflicts/s; that was not traced. The first checkpoint caused no refusal.

| ms | Median | Slowest 1% |
|---|--:|--:|
| Commit: five network hops | 17.5 | 37.8 |
| Commit: batching at the gateway and the sequencer | 4.9 | 6.6 |
| Commit: merge, write and fsync | 2.1 | 3.8 |
| Commit: earlier offsets, the reader's queue, replay, collector pauses | 3.0 | 10.5 |
| Read: barrier | 8.1 | 15.9 |
| Read: two network hops | 10.0 | 43.8 |
| Read: the reader's queue, collector pauses | 1.4 | 19.8 |
| Bare datagram beside the load, 7 hops and an fsync: p50 and p99 | 13.7 to 15.4 | 28 to 35 |
| The same, 13 hops | 28 to 34 | 54 to 58 |

A "network hop" ends when the receiver's handler runs, so it includes the wait for that event loop. At the readers this is the larger part,
and most of the tail. The cold p50 of 40.7 ms is 2.7 times the bare datagram's over the 7 hops of a commit, and 1.3 times that over 13.

### From the budget to the client

Medians do not add up, and the budget ends at the gateway. So one more run (`da3d20d8`, 50 s at 256,000 commits/s, no audit) also timed every
request in the generators. Those times and the delay of the arrivals were 99.9% of all transactions' latency. A cold transaction had 0.75 reads and 0.59 commits.

| Mean, ms | Read | Commit | Cold transaction | Its floor | Share of the distance |
|---|--:|--:|--:|--:|--:|
| From admission to the reply, at the gateway | 24.0 | 28.7 | 34.9 | 11.5 | 81% |
| Between client and gateway, with both event loops | 6.7 | 6.9 | 9.1 | 4.0 | 17% |
| A late start in the generator | | | 0.5 | 0 | 2% |
| Total | 30.7 | 35.6 | 44.5 | 15.5 | |

The floor is the median of a bare datagram beside the load, over three gateways: 10.3 ms for a read's 6 hops, 13.2 for a commit's 7, and 3.0 to the gateway
and back. Its mean is somewhat higher. So the budget's stages hold four fifths of the distance.

A second run on that data had the faults that [the manual](../../docs/sizing.md#faults-under-load) lists. After the sequencer's pause, the throughput fell
a second time, two seconds later, and 477,000 transactions were refused; the cause was not traced. After the restart of all nodes, the readers
took 4 s to start, 21 to 24 s to restore and over 30 s to replay 100,000 offsets. The first commit came 63 s after the restart command, against a target of 60.

On 51 cores, the same build committed 5.4 times as much as [PostgreSQL](../measurements/peers-on-separate-machines.md), within the objective. That is one run of 20 s, on other machines than
PostgreSQL's. On a third set, 53,000 commits/s had a p99 of 48 to 62 ms, so the margin is within the difference between machines.

The run's samples also showed a leak. Half of the storage nodes grew by 2 to 4 GB, all in the disk's background thread, until they began to
recycle files. JDK 25 drops a cached native buffer, without freeing it, whenever it needs an aligned one for `O_DIRECT`. A node escaped once `malloc` happened to return an aligned address.
Preallocation now copies its zeros through a buffer of its own, and in the next run no storage node exceeded 541 MB without a warm-up.

## What could still reach the objective

Only fewer hops of a different kind: records at the gateways, which would need a replay that costs a gateway far less than today's,
or machines whose network does not cost 1 ms a hop. A reader that serves reads on a second thread would raise the ceiling and shorten the tail.

## Answering a round at once

A fresh read now runs beside its barrier, so the wait of a `Watermark` for its `Bound` is on the read's critical path. A variant of `AppendPathBenchmark` measured it with 24 gateways, 2 stripes,
round trips of 2 ms, and 20,000 reads and as many commits a second. The simulator charges nothing for a packet.

| The `Watermark` | Read p50, p99, ms | Commit p50, p99, ms | Sequencer's packets out and in, a second |
|---|---|---|---|
| Waits for the `Bound` | 6.4, 9.0 | 9.9, 12.8 | 17,100 and 13,200 |
| Is sent at once | 5.4, 7.2 | 9.5, 12.0 | 28,500 and 18,700 |

That is 1 ms for 56% more packets at the one machine whose packet rate was the limit, so the wait stays.

The pattern probe sends both replies at once, in one packet. That needs the filter to run when a request arrives, which with several stripes is not the order of the log. Neither way around that works:

- **The round's last offset as every write's position.** A client that reuses its last commit has that commit's exact position as its snapshot, so the filter would refuse each payment after a hold.
- **True positions, out of order.** The tables would tolerate it. But a reservation ends when its holder passes, and a later writer could then get an earlier offset and abort the holder.
