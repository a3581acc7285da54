# Failover by completion

## Problem

Outside testing cut the sequencer from two of three gateways, and the third gateway from the readers. Nothing committed
for 62 s, with no epoch change and a healthy status. The sequencer was replaced only if *every* gateway missed it, and the
third one heard it. Two more faults had the same origin. A gateway that reached only the readers answered reads, so its
busy clients never pinged. And a hot key, whose commits the filter refused, looked like a stalled log.

Each [earlier rule](gateway-failover.md) had been written for one failed test, and asked which peer a node heard. Such
rules also break whenever the route of a message changes.

## Design

A gateway measures only whether its commits and reads complete. The layout servers tell it whether another's do.
[The protocol](../../docs/protocol.md#failure-detection) has the resulting three actions.

| Question | Options | Choice |
|---|---|---|
| What is a stall? | The age of the oldest request: true of every overload. The time since the last verdict: true of a hot key. | The lesser of the two |
| How is an idle gateway judged? | A probe commit makes an idle log grow and fsync for ever. A read with a barrier needs the sequencer, a quorum and a current reader. | The read. A stalled commit stays queued, so it is its own probe of the recovery. The price: a cut that affects only commits is found by the first one. |
| Who sets a weight? | Each layout server, whose views differ in a partition | The gateway, from the summaries of f+1 servers, which only relay |
| How does a client learn it? | A ping whenever a request is old; a broadcast, which is 60,000 packets per change | In the packet of its next reply or refusal. Only a weight of 0 is sent at once. |
| Which sequencer is next? | Rotation costs a timeout per wrong guess | Link tests, only during a stall. They are a hint: after 1 s without any completion the sequencer moves anyway. |

In normal operation a gateway sends ten probes a second, in place of 25 to the sequencer, and gets one summary per
heartbeat. Gateways no longer talk to each other. Link tests grow with the nodes times the sequencer candidates, plus the
readers times the replicas; only three gateways test every node.

## What the generated test found

The first version passed 3,351 sampled sets of up to three links, and failed 10 of 500 random sets of up to 39 links.

1. **The controller could send to a replica but not hear it.** It left that replica out, or timed out in the seal for 1 s.
   The check of reception takes 1.5 s, so during a stall the layout servers now test their own links, and the best connected controls.
2. **Waiting twice.** A gateway waited twice as long if most were stalled, so that the sequencer could move first, and
   started over at each epoch. Two epochs then cost 2.8 s. Now the layout servers say when they are about to move it.
3. **A stale summary.** The last summary of a layout server that was cut off together with the sequencer said for 500 ms
   that others worked. Every gateway excluded itself, and clients circled until their backoff reached 1.8 s. The default
   placement puts those two roles in one process, so a paused sequencer could have moved every client. A summary now lasts 200 ms.
4. **An isolated layout server suspects nobody**, so its status named no link. It now names its own silent links.

5. **A stale heartbeat.** A gateway on the sequencer's machine counted as working for 500 ms after both were cut off, with the
   same effect as in 3. It now counts for 200 ms. Only 6 of the 4,095 sets of shared nodes failed, because a client also had
   to come to rest at an isolated gateway: five quick failovers had doubled its stay to 3.6 s. The stay now follows the
   duration of the failures, not their number.

The request fuzzer found one more. Commits were timed from their admission, but one whose conditions name a future position
waits for a reader. On quiet gateways such requests were a stall, and ended the epoch. Only the wait for the log counts now.

## Results

| Sets | Run | Failed | With a placement | Longest gap |
|---|--:|--:|--:|--:|
| Up to three links of separate nodes | 171,051 | 0 | all | 1,358 ms |
| Every set between four shared nodes | 4,095 | 0 | 2,367 | 1,477 ms |
| Random, 4 to 37 links | 5,000 | **3** | 1,324 | 2,308 ms |

The runs are of `e6154587`. The three failures (seeds 206, 3470 and 3905) have 9 to 18 cuts and gaps of 2.04 to 2.31 s, and each needed three
epochs. In 3905, a sequencer that only one gateway could use was replaced by one that reached no quorum. The link tests had just
started again, and an untested link counts as working. Requiring a finished test before such a move should fix that one; the other two were not traced.

The whole first set takes five to seven CPU hours. A profile showed no way to much less without losing cases: starting the cluster is 6% of a case, no method
has more than 4%, and layout servers and sequencers have ranks, so they are not symmetric. The sets are divided among machines instead. On real processes on a busy machine, all three clients of the reported case
had committed 1.38 and 1.39 s after the cut.

## What was removed with the old rules

- The gradual return to a restarted gateway. It had [prevented 7,000 to 14,000 refusals](failure-detection.md#returning-to-a-restarted-gateway)
  when one of four connections returned to a cold process. That cost is back for a few very busy connections, and was not measured again.

The pacing of resends in an outage was removed too, and restored after a review: it now starts when a request's backoff has
reached its limit, and needs no guess about the cluster.

## Size

The counts are of the classes for gateway health, client moves, stall detection and slow machines, and of their numeric
constants. A timing constant is a duration, a count of ticks, checks or samples, or a limit on doublings.

| | Classes | Timing constants | All constants | Lines |
|---|--:|--:|--:|--:|
| Rules by case | 10 | 30 | 36 | 1,185 |
| By completion, with link tests and the slow sequencer as new features | 9 | 16 | 27 | about 1,400 |

## Limits

Cut links between a storage node and the other roles do not promote a spare. The layout servers do not know a client's
links, so a client that reaches only a stalled gateway stays stalled.
