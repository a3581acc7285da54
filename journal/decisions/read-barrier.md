# The read barrier, and when to skip it

## Who runs it

The first design had the sequencer collect f+1 confirmations and then answer: four hops. The gateway now asks the
sequencer and one stripe in parallel: two hops. Both halves are sent after the read arrived, which is all that rule 7
needs, and the log model checks this form. The cost is that each gateway runs rounds of its own, 8 messages each, so
rounds are paced like batches.

## Skipping it

A transaction that writes needs no barrier, because replay validates its reads. If it then writes nothing, it needs a
validation: a barrier and one more client round trip. The guess was that skipping wins on `onsale`, since it takes a
barrier off every committing transaction.

Two clusters ran side by side on a busy 32-core machine, so that both saw the same noise. Scale 0.05, closed loop, 2,048
clients on 2 connections, 6 s per run. Only holds differ; payments, releases and refunds always skip the barrier.

| Run | Barrier: commits/s, server us per commit | Skipped: commits/s, server us per commit |
|---|---|---|
| 1, cold | 35,914, 97 | 29,961, 116 |
| 2 | 58,343, 61 | 51,372, 66 |
| 3 | 65,458, 52 | 55,818, 57 |
| 4 | 64,146, 51 | 54,070, 60 |

The guess was wrong: the barrier is 14-20% faster. About two thirds of all holds are declined, each of those paid for a
second round trip, and a barrier's cost is shared by everyone in its round. A fresher snapshot also loses fewer races.

## Decision

Both are public, as `ReadMode`. `OPTIMISTIC` stays the default, because most transactions of most applications write.
The benchmark's holds use `BARRIER`, as a booking service should.

## A round that stayed at an unreachable stripe

A round that its stripe does not confirm within 100 ms starts a [probe](hole-filling.md#a-gateway-that-does-not-reach-its-stripe)
and moves to a stripe that answers. A review suspected that this fails if a link breaks twice. `BarrierStripeScenarioTest`
reproduced that, and two related faults. None affects safety, and the first two need a lost message, not only a late one.

| Fault | Cause | Now |
|---|---|---|
| The stripe answers the probe, and fails again before the round is resent | A round started at most one probe, whose answer never expired | The probe is repeated every 100 ms while it contradicts the round |
| The oldest round lacks only the sequencer's answer, and then the stripe fails | Only the oldest round was tested, but only the newest is resent | The newest round's stripe is tested |
| A second stripe fails while the first is still unreachable | A new probe has no answers yet, so the round fell back to the first stripe | It moves only to a stripe that has answered |

In the first two cases the round did not move within the test's 250 ms, and by the code never would; the third cost one more move.

## Collisions on a slow network

On separate machines, one gateway repeated 57% of its reads. The table of bounds was sized for a reader that is 1 ms behind, and there it was 10 to 20 ms: by arithmetic, 8% of the keys and a fifth of the reads met another key's write.
A slot now keeps the hash of its last write, so only a second key raises the others' bounds: 0.3% of the keys. A table of 25 times the size would do the same, with 25 MB instead of 3.
Checkpoint entries, which the filter does not inspect, and hot keys explain an unmeasured part of the rest.
