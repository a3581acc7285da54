# The latency budget on separate machines

## Problem

On 129 cores, 100,000 commits/s had a cold p50 of 39 ms and a p99 of 123 ms, against 14 to 17 and 24 to 26 ms for a bare
datagram over the same hops. Eight single changes had each left the p50 above 30 ms. The suspect was the number of small
packets, but nothing showed where a request waited.

All figures here are `onsale` in an open loop with TLS and a connection per client, on small virtual machines whose network
is a tunnel in user space. The machines lost 5 to 70% of a core to steal time, and differ by up to 2x. **Unless a row says
otherwise, it is one run of 20 to 30 s,** so differences below about 25% mean nothing. The generators ran at niceness 15
with G1, a young generation of 512 MiB and a touched heap: their default collector paused for 67 to 100 ms, which counts as latency.

## Tracing

| Option | Result |
|---|---|
| A trace context in the messages | Not built. A batch holds hundreds of commits and is merged with others, so the context would cost every message something. |
| Every node samples by an id that it already has (chosen) | No byte on the wire. `bench` fetches the spans, estimates each node's clock, and joins them. |

The first budget (90 cores, 79,000 commits/s, p50 98 ms, p99 389 ms) refuted the suspect's ranking at once. Of a median commit's
41 ms, **23 ms were spent waiting for earlier offsets.** A full batch or a checkpoint chunk got its offset first and was sent
afterwards, so every later commit waited for the transfer from the slowest machine.

## Changes that were kept

| Change | Gain by itself |
|---|---|
| A large entry is transferred to its stripe first, and gets its offset afterwards | Waiting for earlier offsets: 13 to 19 ms before, 1.2 to 1.8 ms after, at 205,000 to 227,000 commits/s. The largest gain. |
| Such an entry waits until its stripe is next, instead of skipping offsets | Removes the cause of 646 empty entries/s. No latency measured alone. |
| A client reuses its writes, and a conflict returns values | 4.2 to 3.1 round trips per commit, before the restriction below. No latency measured alone. |
| A second thread for the sockets of readers and the sequencer | Reader's loop from saturation to 55 to 65%; sequencer's from 81% to 42%. Measured together with the first row: p50 57 to 75 ms before and 34 to 40 ms after, p99 167 to 190 and 111 to 145 ms, at a 10% lower rate. |
| Niceness 15 for the nodes of a cluster with several hosts | See below. |
| The compression library is loaded at the start | It stopped every reader for 170 ms at the first checkpoint. |
| A reader touches 1 GiB of heap at the start | Mean pause 33 ms and longest 143 ms without; 5 to 9 and 10 to 22 ms on a heap that JVM options had touched. |

[Cheaper TLS](gateway-cost.md), [the disk](../decisions/storage-write-path.md), [rolling checkpoints](../decisions/rolling-checkpoints.md),
[slow machines](../decisions/slow-machines.md) and [one round trip](../decisions/one-round-trip.md) have their own entries.

### It is the scheduler, not the packets

A bare UDP program with 36 peers and 14,400 round trips/s kept a round trip at 2.1 ms (p99 7 to 10). Beside the real load
the same probe took 3.1 to 5.0 ms. The tunnel has a thread per peer, and those waited for the event loop's time slice. With
8 gateways and 58,000 commits/s:

| Event loop | Cold p99, ms |
|---|---|
| Unchanged | 144; 104 |
| Niceness +15 | 78; 72 |
| Niceness -15 | 109 to 126 |
| `SCHED_IDLE` | 143; 125 |
| `SCHED_FIFO` | 107 to 138 |
| Pinned to a CPU | 122; 128 |
| A short time slice | 101; 84 |

The first version lowered only the loop, which let the JIT compiler preempt it. On one host there is no tunnel, and the nodes
would only lose against their clients, so they keep their priority there. A machine with other busy programs has the same
cost, and a network without a tunnel was not measured.

### Reuse at any age broke a promise

The first version kept a client's last 32 KiB of writes, and ran an attempt on any one of those commits. Every result was
still strictly serializable, and the model passed, because it checked the client's own commits only for reads at a reader. The
history checker failed within minutes: an attempt that later aborted had a snapshot without the client's *later* commits, which
promise 3 forbids. Weakening the check to "per key" was possible and was rejected. Only the last commit is reused now, while
the client has seen nothing newer. A refund thus needs its read again, about 0.25 round trips per commit by arithmetic.
The reuse also ends after 1 s, so it helps transactions that follow each other at once, as those of `onsale` do. A customer who
pays minutes after the hold gains nothing.

## Changes that were rejected

Commits `74f9e318` and `621efe56` hold the prototypes. Switches alternated every 8 s within one run at 205,000 commits/s, where
the unchanged code had a p50 of 33 to 44 ms and a p99 of 103 to 150 ms.

| Candidate | Result |
|---|---|
| A packet budget: storage nodes relay releases, and readers run the barrier | p50 42 to 46, p99 134 to 164 ms. A hop costs more than the packets that it saves. |
| Batch slots of 4 instead of 6.1 ms; binding every 2 instead of 3.5 ms; one release per round; paced reads | No difference |
| No pacing of the event loop | p50 33.5 to 36.7 ms, within the noise. The pacing stays for its gain on one host. |
| Hedging a read after 14 ms | p99 147 to 197 ms. The readers are the bottleneck, and a hedge adds to their load. |
| Verdicts from three readers, the first one counts | p99 135 to 166 ms |
| No, one and two socket threads per gateway | p99 121, 152 and 114 ms |
| Reno instead of BBR | p50 110 and p99 424 ms, against 98 and 389. The guess was that BBR's pacing delays batches. |

These were ruled out by arithmetic on the budget, and not built:

| Candidate | Why not |
|---|---|
| Records at the gateways | Each would replay the log: 4.3 GB/s from storage, and 60% of each gateway's loop. |
| Storage acknowledges to the readers directly | Saves one hop of 4.5 ms. It changes rule 2, and multiplies the readers' packets by the replicas. |
| A barrier of three hops | Saves about 3 ms of a read. |
| Holds without a barrier first | Two thirds of them decline and then need a validation: 22% more load on the gateways. |

## Wrong guesses about a stall

Every run stalled for 2 to 3 s, with refusals, 32 to 34 s after the load had begun. Overwritten versions are kept for 33 s, so
that looked certain. The second guess was deoptimization, but `PerMethodTrapLimit=0` changed nothing. A wall-clock profile of one
reader showed the first checkpoint, whose start fell on that second at two scales by coincidence. It loaded the compression library
on the event loop. With that fixed the stall remained, now beside over 100 deoptimizations in the codec and the write path
of every reader at once. **The first checkpoint of a new cluster thus still disturbs it;** later ones do not recompile.

## Against version 0.1.0

On one cluster of 237 server cores, at half the scale and 490,000 visits/s, in this order. The figure is the median generator's
cold p99 of each second, as a range over the seconds outside the stall above. All but the last had a touched heap.

| Build | Commits/s | Cold p99, ms |
|---|--:|---|
| Before the reservation queue | 247,000 | 76 to 168 |
| The same, one round trip, on reused data at 540,000 visits/s, audit interrupted | 204,000 | 56 to 90 |
| The same as the first, `PerMethodTrapLimit=0`, no audit | 250,000 | 65 to 73 before the first checkpoint, 74 to 138 after |
| `8954518`, no audit | 243,000 | 99 to 174 |
| With the first reservation queue | 217,000 | 129 to 300, and refusals |

That is one run of the old build, and its range overlaps the new one's. **A gain in p99 at this size is likely, but not shown.** The last row
found a regression that no simulation had: reservations sustained themselves, and the sequencer's loop went from 42 to 85% busy
([fairness](../decisions/fairness.md)).

## Where the time is now

The run of 600 s in [sizing](../../docs/sizing.md), on `698823d6`, in ms:

| Commit | Median | Slowest 1% |
|---|--:|--:|
| Batching at the gateway | 3.8 | 6.4 |
| Network to the sequencer | 6.9 | 22.3 |
| Batching at the sequencer | 1.6 | 4.1 |
| Network to storage | 6.2 | 10.8 |
| Waiting for batches, merging | 0.5 | 6.7 |
| Write and fsync | 1.7 | 3.9 |
| Network from storage | 6.3 | 17.0 |
| Waiting for earlier offsets | 2.3 | 10.5 |
| Network to the reader | 6.5 | 11.0 |
| Queue at the reader, and replay | 2.3 | 7.1 |
| Network to the gateway | 3.2 | 4.1 |
| Total, with collector pauses | 41.3 | 104.8 |

| Read | Median | Slowest 1% |
|---|--:|--:|
| Barrier | 10.5 | 36.1 |
| Network to the reader | 6.1 | 25.9 |
| Queue at the reader | 1.6 | 17.1 |
| Network to the gateway | 3.3 | 7.3 |
| Total, with collector pauses | 21.6 | 86.9 |

The four hops that touch the sequencer's machine take 26 ms of a commit. The bare probe agrees: over 13 hops it took 27 to 35 ms
through that machine, and 17 ms through an idle layout server. Its event loop was 48% busy and its CPUs were half idle, but its
network device had a queue, at 18,000 packets/s each way. So the first suspect was right for one machine. The switches that
lowered its packet rate showed nothing, but they ran with 36 gateways and other queues in front.

[The next entry](../decisions/sequencer-packets.md) lowers that packet rate in several ways.

## Accuracy

The totals are exact. A network stage includes the receiver's queues, and can be off by a fraction of a round trip, because clock offsets are estimated.
