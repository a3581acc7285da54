# Slow machines

## Problem

On 129 cores the slowest gateways had three times the read latency of the fastest and kept their clients. The
[earlier rule](gateway-failover.md) moved clients only beyond three times the others' delay plus 6 ms, and then all of them.

## Gateways

The measure is the latency of the [probe read](end-to-end-failover.md), from the time at which its timer was due. It is the
same work everywhere, and a read's whole path. The reference is the median over the gateways.

The controllers were compared in the simulator: four gateways with 40 clients each, the first at half speed, and a delay
of `1 / (1 - utilization)`. A load of 0.85 is 97% of the total capacity. Each cell is the range over 6 or 8 seeds of the
migrations in 30 s, after 30 s of settling (60 s in the last row).

| Controller | Load 0.4 | Load 0.7 | Load 0.85 |
|---|--:|--:|--:|
| The weight integrates the logarithm of the ratio (one seed) | 0 | 24 | 23 |
| The same with a dead band and more gain above a ratio of 4 | 0-11 | 28-225 | 20-57 |
| One step, then a new measurement; the step doubles if still very slow | 0-8 | 0-95 | 27-189 |
| Only single steps while a quarter of the others are reduced too | 0-8 | 0-41 | 23-55 |
| Raises 4 s apart; clients back off only after failed migrations (chosen) | 0 | 0-21 | 8-76 |

- **An integrator winds up.** Near saturation a tenth of the load is a factor of ten in latency, and clients follow a
  second late. It shed everything, which saturated the next gateway: one run had 650 migrations in a minute.
- **Large steps cascade.** They are needed for a starved process, but in a busy cluster all weights fell to the minimum.
- **The client's backoff was a hidden delay.** After two migrations it waited 12 to 24 s, while the gateway kept raising
  its weight because nobody came.
- **The target's table is older than the source's.** A client that took all weights from the pinged target concluded that
  its own gateway was fine. It now takes only the target's word about itself.

At 97% the gateways keep exchanging up to 2.5 of 160 clients a second. The test's bounds were set from these runs.

With 24 gateways whose delays are redrawn from 2 to 30 ms every 500 ms, a threshold of 40 gave one needless step in 2 of 12
runs of 75 s, so it is 50. A step moves a tenth of one gateway's clients and loses no request.

### Faults against load

The controller above was slower than the redirects that it replaced, and the test's limits had been raised to fit it. The guess was that any
faster step oscillates. That holds for slowness from load, but a fault can be recognized. Times are ranges over 16 seeds, with two gateways.

| Time until all clients have | Redirects (limit) | Steps of 10, 20, 40, 80 | Now |
|---|---|---|---|
| Left a process that runs for 1 ms of every 30 | 3 s | 4.2-5.4 s | 2.0-2.8 s |
| Left one with a congested network | 3 s | 2.8-3.6 s | 1.6-1.8 s |
| Returned after the fault | 15 s | 37-50 s | 8.9-10.5 s |

| Change | Gain by itself |
|---|---|
| A gateway that stays slow at the lowest weight has a fault, and gets its whole weight back at once | The return |
| Above five times the median, the first step is half | Starved: 2.6-3.6 s |
| The part of a ratio above 5 counts seven times, not that above 4 three times | 11 samples instead of 17 for the starved process. No false step in 576 noisy gateway-minutes, from the third second on. |
| The latency is smoothed with 0.4, not 0.2 | The median follows a rise of all latencies sooner. With 0.2, one of 8 noisy runs had a false step. |
| For 6 s after another gateway has come back, steps are as slow as in a busy cluster | A gateway with all clients kept 70% of them, instead of giving all to an empty one that was no faster and taking 20 s to regain them |

Waiting a second after every half step would also halve the migrations of a saturated gateway's first minute (40-86 instead of 76-121), but misses the 3 s.
At 97% utilization 16 to 47 of 160 clients still migrate in 30 s.

### A gateway that refuses

On 126 cores, a gateway that had lost over a third of its CPU refused requests for 4 s and for 10 s, while the median gateway had none to refuse. Its clients set the p99 of the whole run.
Its probes were only three to five times as slow as the median, because each client has one request in flight and admission control bounds the queue. That ratio needs 4 to 7 s of evidence, and then got a step of 5%.

A lower threshold for all fails the test with noise, whose ratios also reach 3. But noise causes no refusals. So an overloaded gateway needs a tenth of the evidence, and its first step is half.
In `LatencyWeightTest`, a ratio of 3 now takes 0.8 s instead of 7.3. When all gateways are overloaded, none is slower than the median for long, so none sheds clients.

## The sequencer

A slow sequencer raises every gateway's latency alike, and so does a slow reader, so the probes cannot blame it. Each layout
server instead times an echo to every candidate, ten times a second, and uses the same controller: the first step down is the
verdict, and f+1 verdicts start a planned hand-over.

| Difficulty | Answer |
|---|---|
| A standby is idle, so it always looks faster | The reference is twice its latency plus 3 ms. Below about 6 ms a move is not worth an epoch. |
| If the load is the cause, the delay follows the role | A node keeps its latency as sequencer for ten minutes. With a delay that follows the role, 120 s had at most two moves. |
| A round trip includes the observer's own delay | It is in the reference too, so a slow observer sees no difference, and the other two decide. With two slow candidates of three, only one observer can tell, and nothing moves. |

The slow node is often the controller too, and then cannot tell which standby is the faster: with delays of 60, 6 and 0 ms it
chose the second in 4 of 12 seeds. That was left, because a choice that is slow enough to matter is corrected by the same rule.

## Details that the manual omits

- A gateway that is much slower than the others loses its connections within seconds. An overload of all gateways moves none.
- The sequencer hands over if its round trip to the replicas stays above twice a standby's plus 10 ms for 5 s, unless it uses over half a CPU. If its successor is slow too, nothing more moves until that has been fast for 10 s.
