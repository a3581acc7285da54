# Reconfiguration

## Problem

Commits stop from the first seal until the next layout arrives, and a seal cannot be undone. So an epoch change must
be short, must not start unless it can finish, and must not get slower with the length of the epoch, the number of
holes or the number of controllers that died before. Unless marked as measured, the comparisons below are reasoned.

## Order of the steps

`PREPARING`, `PROBING`, `SEALING`, `COPYING`, `ACCEPTING`. A failover costs three synchronous writes in sequence
(promise, seal, accept), and a fourth only if an unreleased entry is on f or fewer of the replicas that answered.

- **Phase 1 before the seal**, not in parallel. Overlapping them saves one write, but a controller that cannot win
  the ballot would stop a healthy epoch. For the same reason heartbeats must show a recovery quorum of every stripe.
- **Optional changes probe first.** Sealing a spare or a restarted incarnation stops no commit. So when commits still
  succeed, the joining nodes record their seal, and the staying members answer a `Probe`, before any member is sealed.
  Without this step, a spare with a slow disk costs one commit gap per attempt and is never added, and two controllers
  that each reach a different replica exchange the two forever. A failover skips the step and interrupts it.
- **The merge runs at the quorum.** Only nodes that answered the seal may be named, so live nodes get a grace period,
  in parallel with the copies: as long as the quorum took, between 50 and 500 ms. Dead nodes get none. A fixed period
  either drops members on a machine whose disks are all slow, or lets one paused replica lengthen every failover.
- **The controller sends on the connections that carry the heartbeats**, so a failover has no handshake in it.

## Merge

A replica reports runs `(firstOffset, stride, count)`. `SealMerge` sorts the edges of the runs and visits single
offsets only where it must emit a hole or a copy. A bitmap per replica is simpler, but is 125 MB for 10^9 offsets. The
test merges an epoch of 10^12 offsets, and compares 2,000 random cases with the rule applied to each offset.

Two checks go beyond rule 4. The controller refuses if an offset that a reply shows as released has neither entry nor
marker, and if a storage node holds a later epoch than the layout servers know. Both need more than f lost disks, and
both would otherwise turn committed entries into no-ops silently.

## Taking turns

The first live layout server starts at once, and each later rank waits 75 ms more, with jitter. A controller announces
its attempt together with its suspicions, and the others wait only while it is up. A lease would make every dead
controller cost the rest of the lease. Backoff counts only a controller's own failures in the current epoch, so the
deaths of others add nothing: in the test, each of 20 successive controllers is killed between seal and decision, and
the next reaches phase 2 within 400 ms of virtual time.

A layout can be decided and running although no layout server has stored it, for example after a power loss. A
controller whose acceptor holds an accepted layout therefore finishes it without asking for the old stripes' quorums.

## Shrinking groups

With no spare, a dead member is dropped after 1 s and the group continues with f+1 or more members. Keeping the dead
member would leave the group one restart away from "one dead and one restarted", which rule 4 cannot recover; the
shrunken group recovers from that restart as "all members". The price: a member that was only paused no longer counts
towards a quorum until a further epoch change adds it, and in a group of f+1 every member's latency is visible.
Failure domains are strict. A group shrinks rather than take two members of one domain, which could form a quorum.

## Bugs that the scenario tests found

- With two of three disks full the watermark stalls. The planner did not call that an outage, but candidate selection
  still avoided the stalled sequencer, so the sequencer was replaced as an optional change.
- A drained node counted as the replacement for a second node that was to be drained.
- When the sequencer and two replicas died together, the plan was made on the first evidence, before the replicas were
  suspected. No spare was sealed, and the stripe shrank although two spares were up. The controller now plans again
  after phase 1.
