# Failure detection as one mechanism

## Problem

On 57 busy machines, the sequencer moved four times in 11 s without a fault. Across simulated sites 20 ms apart it moved every 8 s. A paused sequencer cost 500 to 580 ms.
The planner asked seven live objects, so a plan could not be reproduced or tested alone. At 1,000 nodes, link tests were 53% of 1.2 million idle messages a second, and one tick of a stall took 157 ms.

## Classify once, then plan

`NodeClassifier` turns all observations into a `ClusterState`. `Planner`, `CandidateSelector` and `Placement` read nothing else.
The first idea was three classes: healthy, degraded and failed. That loses distinctions which the scenarios need: a quarantined node may join in an outage,
a full one keeps its stripe without a spare, and a stopped one keeps its membership. So a node has two facts, whether it is heard and whether it has failed, and a set of degradations.

## A slow sequencer

Each layout server timed an echo to each candidate, through a controller with 17 constants. That measures the distance to the observer, which is why a site always preferred its own candidate.

| Option | Result |
|---|---|
| Never move | A starved process keeps every commit slow. |
| Each candidate times the layout servers | With two congested machines of three, the good one's quorum includes a congested server. Not built. |
| Each candidate times f+1 replicas, and the medians of 5 s are compared at once | Estimated to move within two minutes when all delays are redrawn from 2 to 30 ms twice a second. Not built. |
| **The same, and the gain must last 5 s and exceed half plus 5 ms** | Chosen. No move in 120 s of that noise, of 3 s bursts, or across sites. It finds the one good machine of three, which the old rule missed. |

A delay that follows the role caused two moves, one for each standby. Now a move blocks the next until the sequencer has been fast for 10 s, so it causes one.
A fault that hits the successor within those 10 s therefore stays until it stalls commits.

What failed: a candidate first reported nothing until it had 50 rounds, so a process that was starved from its start stayed for over 10 s. Missing rounds now count as slow.

## A paused sequencer

The timeout of 500 ms was one heartbeat interval, a stall of 200 ms and slack. The sequencer now also sends a message every 25 ms, and its timeout is 333 ms.
300 ms was the goal, but in `doesNotCountOwnPauseAsSilence` the observers count up to 326 ms of a pause that must not end the epoch. For the same reason their clock now advances by at most 31 ms per late tick, not 50.
The cost is that a stall of 333 to 500 ms now changes the epoch. The other nodes keep 500 ms, because their silence stops no commit.

The gap was then 429 ms. Logs of real processes on a busy host, one run each, showed where it went:

| ms | Until the controller starts | Gap of the first, second and third failover |
|---|---|---|
| The timeout is checked on ticks of 25 ms | 352, 347, 328, 338 | 440, 411, 355 |
| A timer for its exact end | 319, 334, 330 | 413, 402, 365 |

So the epoch change takes about 30 ms with warm code, and up to 90 the first time. The warm-up now ends each round with a failover under load; its gain was not measured.
Running Paxos phase 1 during the timeout would save only 4 to 10 ms, and was not built.

## Link tests

The layout servers sent every node a list of all its links, once a second. Now a node derives its links from its roles, tests at most 24 per round, and reports only failures.
Up to 24 links, it tests the same as before. Beyond that, a cut link is found after some rounds, except that a stall tests the sequencers first.
`Connectivity` visits only the groups that a cut link touches, instead of gateways times readers.

## A silent shard

Reads waited 3 s for a shard without an answering reader, and filled their connection's window of 1,024. A killed shard did no harm, because its reads were refused at once and retried outside the window.
So a reader that has been silent for 200 ms now counts as dead while another shard works.

The first version waited 1 s, on the guess that a window's queue waits 1.5 s without refusing. Its scenario passed, but so did the mutant: the readers were paused before the gateways had heard from them.
With that corrected, 690 of 6,000 transactions of the other shard still failed. If no shard works, the reads keep waiting, because nothing needs their slots.
Readiness ignores a stalled shard unless another gateway reaches it.

## 1,000 simulated nodes

One run with 55 stripes, 400 readers and 432 gateways. The earlier figures are those of 0.3.0, with other proportions of the roles.

| | Before | Now | Target |
|---|--:|--:|--:|
| Idle messages a second, in all | 1,200,000 | 562,000 | |
| Received by a layout server | 30,800 | 11,400 | 5,000 |
| Received by one that is the sequencer too | 41,800 | 29,900 | 5,000 |
| Longest handler of a layout server in a failover, on a busy machine | 157 ms | 10 ms | 5 ms |
| Gap after a paused sequencer | Unfinished, with its CPU time charged | 417 ms, with 5 µs per message | 1 s |

What remains is linear: 11 heartbeats a second from every node, and at the sequencer about 20 renewals from every reader and 20 barriers from every gateway.
Reaching 5,000 needs periods six times as long, or relays. Longer periods would delay the detection of a stalled gateway as much, so neither was built [at first](#idle-periods).
Instead, `init` gives the sequencers their own processes above 100 nodes.

A gateway polls one reader that does not serve per 20 ms. So if 400 readers start after the gateways, those stay stalled for seconds, and one run changed the epoch twice meanwhile. It now polls all of them within a second.

## Sites

The failure domain could have served as the site. But by default it is the host, and a gateway would then always read from the reader beside it, whatever its load. So `site` is a key of its own.
Readers first returned to a local replica only at a new layout. After a site's return, a quarter of all reads and pushes then still crossed sites, so they now return every second.
In `SiteScenarioTest`, with 20 ms between sites, under 1% cross, and the loss of the sequencer's site delays no transaction by 600 ms.

The fixed delays of hedging and of pushes do not follow the round trip, and we expected that to matter. With 40, 70, 100 and 150 ms the epoch and all weights stayed, and the slowest transaction took
3.5 to 3.8 round trips. Only at 150 ms did each gateway append up to four entries again. So they stay fixed: an early hedge costs one more confirmation, and pushes stay within a site.

## A sequencer that is busy, not slow

On separate machines at overload, without a fault, the epoch changed 14 times in 7 minutes. The rule above allowed one move per overload, and each move cost three or four epochs:
the successor got the whole backlog with cold code, was declared down or stalled within a second, left the layout servers, and rejoined.
The simulator had hidden both, because its CPUs have no limit.

| Option | Result |
|---|---|
| Ten minutes between two moves | Still one useless move, at the peak of the load |
| Subtract the loop's CPU time from the round trip | A saturated loop that gets 80% of a CPU still looks slow. Not built. |
| **A sequencer whose loop has used over half a CPU for 5 s is never slow** | Chosen. A starved process gets less, and still hands over. |

The cost is that a busy sequencer stays behind a congested network until commits stall. A saturated socket thread beside an idle loop still counts as slow.

A new sequencer also gets 1 s of silence and twice the stall timeout, until commits complete a second after its start. In that run, the successors that were declared down adopted the next epoch within 0.2 s.
If it does pause in that second, the gap is 1 s instead of 0.4 s.

## An epoch change only where it can help

On noisy hosts, "requests are stalled" ended three epochs in four minutes without a fault, and 12 more while the readers loaded after a restart of all nodes. Each moved the sequencer to cold code.

**Wrong guess.** The first explanation was the rule that ends the epoch after 1 s without any completion: a loading reader counts as serving, so nothing explained the stall.
But the gateways' logs showed requests completing throughout the three, and the first change after the restart came while no reader served. That leaves the other rule:
most gateways stalled for 500 ms, and a standby is better connected. One echo that took over 200 ms on any of 24 gateways made the idle standby better.

| Change | What it stops, in `StallCauseScenarioTest` |
|---|---|
| Each node reports whether its barriers, appends and polls for releases get answers. An epoch ends only if one node has had none for the whole timeout, or nothing is released. | Readers that serve but answer nothing |
| A barrier fails only if no round finishes, and a link counts as cut only if even late answers are missing | A sequencer that answers everything 300 ms late |
| The cut links must explain the stall of at least half of the gateways | One cut gateway beside slow readers |

The checks belong to the log's client classes, so they cover every role. A node of version 4 reports nothing, and counts as failed by the log, as before.
Asking the readers whether they load was rejected: a starved or collecting reader stalls the gateways just as well. Longer timeouts were rejected, because two epochs must fit into the 2 s of `partition-check`.

**What remains.** A log that releases nothing for 1 s still ends the epoch, also if the cause is a stripe without CPU. Without staging, a sequencer that suddenly answers 300 ms late does that to itself:
each grant arrives after its timeout and becomes a hole.

**The log's part of a full restart** was small. In that run the processes came up within 4.2 s, and the next epoch began 5.4 s after the first, 2.3 s after the last storage node. The seal took 0.24 s.
On one host it was 1.0 s after the last process. A restarted group needs all its members, and each reads its two open log files, so nothing was changed.

With these changes, the next run on 126 cores had no epoch change without a fault, and one for the restart of all nodes. Its hosts were quieter too, so that is no clean comparison.

## Idle periods

| Option | Result |
|---|---|
| Relays between the nodes and the layout servers | Not built. A relay is one more thing that fails, and does nothing for the barriers at the sequencer. |
| Periods that grow with the cluster | Not built. A stalled gateway and a full disk would be noticed five times later under load, when it matters. |
| **The same, but only for a healthy gateway or reader, and only while the log does not grow** | Chosen. Up to 200 nodes nothing changes. |

| 1,006 simulated nodes, one run | Before | Now | Target |
|---|--:|--:|--:|
| Idle messages a second at the sequencer | 20,300 | 4,850 | 5,000 |
| The same at a layout server | 11,200 | 4,280 | 5,000 |
| Slowest transaction when the sequencer pauses | | 331 ms | 1 s |
| CPU time of the longest handler, in the first failover of a JVM and in the second | 22 and 8 ms | 8 and 4 ms | 5 ms |

The longest handler was the announcement of a layout to all nodes, which now takes 128 per event. The rest of the first failover is code that runs for the first time.

**Limits.** Under load a layout server still receives 11 heartbeats a second from every node. The factor stops at five, so the counts grow again beyond 1,000 nodes, and storage nodes keep their periods.
At that size the layout servers miss a silent gateway after 2.5 s, an idle cluster expires records up to 0.5 s later, and with only reads the gateways' weights follow five times slower.

## Parameters of version 0.4.0

These complete [the protocol](../../docs/protocol.md#failure-detection).

- A node answers a `Probe` once a second. The sequencer adds a `KeepAlive` every 25 ms.
- A node tests up to 24 of its links once a second, and at once during a stall. It reports only failures.
- From cluster version 5 on and above 200 nodes, a healthy gateway or reader lengthens its heartbeats, probes and polls by up to five times while the log does not grow. Its timeouts at the layout servers are always that much longer.
- A gateway's test read has a barrier. It sends ten a second, to one shard in turn, or to all while a client's request is slow.
- All gateways count as stalled while the sequencer releases none of its outstanding offsets.
- The log has failed a node if its barriers, appends or polls for releases got no answer, or nothing was released. So late answers end no epoch.
- A new sequencer takes the whole backlog. So until requests complete 1 s after its start, the timeouts for a stall are doubled, and it may be silent for 1 s.
- Among the sequencers that the most gateways can use, the controller chooses one that no server suspects.
- A joining replica is sealed in the probing phase. That fences nothing, because the running epoch does not name it.
- An attempt waits up to 20 s for a vote while that layout server's disk is busy, and as long for a joining replica's seal, because each new attempt needs another write.
- While a replica's disk is busy, the seal and the copies of a change with a probing phase each have up to 10 s more, unless replicas with idle disks would complete the seal.

## Rules of version 0.5.0

These follow the three steps of [failure detection](../../docs/protocol.md#failure-detection).

4. Each layout server classifies the nodes from these inputs, and the next layout is a pure function of that classification. A degraded node ranks last, but stays eligible.
5. The layout server that misses the fewest live nodes controls first. It chooses the sequencer that the most gateways can use.
6. An epoch change for which no commit waits first **probes** every planned member, so that it never stops commits and then waits for an unresponsive node.

Nodes can also be alive and complete nothing. A gateway is **stalled** when for 200 ms its commits have got no verdict, or a shard has answered none of its test reads.

| Condition | Action |
|---|---|
| A gateway is stalled for 400 ms more while another works, or while fewer than f+1 layout servers answer it | It sets its weight to 0, and its [clients leave](../../docs/protocol.md#client-failover) |
| Link tests predict that a gateway can read but not commit, while one works | The other gateways tell their clients that its weight is 0 |
| Most gateways have completed nothing for 500 ms, unresponsive links explain at least half of those, and more would work with another sequencer | f+1 layout servers replace the sequencer |
| No gateway has completed anything for 1 s, and neither full disks, nor busy ones for up to 30 s, nor a shard without a reader explain that | The same, whatever the tests predict |

The last two apply only if the log has given some node no answer or no release for that whole time, so slow or loading readers end no epoch. Their timeouts double while new epochs do not help.
An idle gateway appends nothing, so stalled disks are found only by the first commit, or by the periodic rewrite of their state files.
