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

### What became slower

| In the simulator, with two gateways | Redirects | Weights |
|---|---|---|
| All clients have left a process that runs for 1 ms of every 30 | within 3 s | within 5 s |
| All have left one with a congested network | within 3 s | within 4 s |
| All have returned after the fault | within 15 s | within 55 s |

The test's limits were raised accordingly. A rule that acts at 1.5 times the median needs more evidence against noise than one
that acted at three times, and each faster step or raise in the first table oscillated. A gateway that stalled, stopped or
restarted has its full weight again at once, so only a slow one returns slowly.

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
