# Log time: replay decides expiry

## Problem

Until 0.3.0, a record expired when a reader's delete reached the log, and gateways and readers kept time in clock rounds of their own. Replay knew no time.
So every path on which a commit could outrun the delete needed its own guard, and every way in which a monotonic clock could stop needed its own detector.
Nine known wrong answers remained. On real processes, 58 of 80 purchases committed on holds that had expired 8 s before.

## Options

| Option | Why not, or why |
|---|---|
| More guards and detectors | Each fix had exposed the next case, as the `bug-*suspension*` entries show. |
| The sequencer stamps each offset | One wrong clock would expire every hold, irreversibly. |
| Replicas stamp entries | They must store identical bytes, and a stamp would need a second round. |
| **The read barrier reads the replicas' clocks, and gateways stamp batches with its lower bound** | Chosen. It needs no new message, time exists whenever the log does, and the highest of several lower bounds is a lower bound. |

Replay aborts a record once log time has reached the earliest expiry time that it read. That one check replaces the guards.

## Costs

A `Confirm` grows by 8 bytes, an entry by 16, and a read set on the wire by 1. A record that does not depend on time has the same bytes in the log as before.
One with `validUntil` has 9 more, and one with a deadline 17. Throughput was not measured for this change.

The validity travels inside `ReadSet`, so code that passes reads along cannot drop it. As four plain varints it would have cost 20 bytes per commit, because "never" is the largest number.
The codec has no optional field, so it is a list of at most one element.

## Details that the first design lacked

- **Waiting for a third clock.** With a wrong clock beside a dead replica, every round would have waited for the dead one. A replica that misses one wait of 200 ms is therefore not awaited again until it has answered.
  After a disagreement, rounds ask the replicas that agreed, so a wrong clock costs one extra round trip once.
- **Tolerance 0.** Asking two other hosts in every round would have tripled the barrier's clock messages. Their readings only widen the bounds, so they can be cached for a second and extended locally.
  A round waits for fresh ones only if the replica's clock has jumped. Falling back to the replica alone after a timeout looked simpler, but one lost reply would then have moved log time ahead for good.
- **A pin can be logged twice,** when a resent claim is granted again. A holder could read under the first, and commit under the second after its record had expired in between. So a pin counts only for snapshots from its position on.
- **The filter needed no time.** It may record the writes of a record that replay aborts. That refuses only snapshots below that record, as after a hole.
- **No verdict code was free.** An abort by time is a `CONFLICT` with one of two reserved cause hashes.
- **Old checkpoints.** A checkpoint omits the time part while log time is 0. `LogFormatTest` can thus still derive the stored checkpoints of versions 1 to 3, with their digests, from their batches.

## Evidence

`clock_model.pml` passes with 0.8 million states, and `expiry_model.pml` with 1.4 million. Their 18 mutants each violate a property.
Two further searches must fail, and show the limits: most clocks behind, and a wrong clock beside a silent one. Tolerance 0 and overlapping pins are tested, but not modelled.
