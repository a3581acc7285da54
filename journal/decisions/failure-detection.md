# Failure detection

## Problem

Three targets pull against each other: commits resume within 300 ms after the sequencer is killed and within 1 s
after it is paused; there is no epoch change without a fault, on machines that stall for 100-200 ms; and no partition
or flapping node causes a loop of epoch changes. A single timeout cannot meet the first two: it would have to be below
300 ms, and above one heartbeat interval plus one stall, which is 300 ms.

## Design

The options in this section were compared by reasoning. The next section has what was measured.

| Evidence | Detected after | Why it is safe to act |
|---|---|---|
| A connection closes, and the reconnect fails | two connection attempts | Only a dead process or host refuses. A broken connection alone proves nothing. |
| Silence | 500 ms | One 100 ms interval plus stalls of 200 ms on the sender leave 200 ms of slack. |
| A named member answers no probe | 600 ms | It can send but not receive. Added after a simulation showed it ([simulator](simulator.md)). |
| Another incarnation knows the current epoch | one heartbeat | A delayed heartbeat of an earlier incarnation carries an earlier epoch. |
| A named replica is sealed | one heartbeat | A seal is irreversible, so somebody must finish it. |
| Offsets are outstanding and the watermark stands still | 1 s, doubled up to 16 s while new sequencers release nothing | Covers a sequencer that is cut off from storage only. Full disks are excluded. |

- **Star, not gossip.** Every node sends heartbeats to at most 3(2f+1) nodes with the layout role, so the traffic is
  linear in the node count. Gossip in the style of SWIM spreads the load better, but needs several rounds to reach the
  few nodes that act on it. An accrual detector was rejected because stalls are rare outliers: a distribution learned
  in a quiet minute shortens the timeout just before the next stall.
- **f+1 layout servers must suspect a node.** If each controller acted on its own view, one bad link would make one
  controller remove a node and the next add it again. The exchange costs one message delay.
- **The observer's clock stops with its process** (`ObserverClock` advances by at most 50 ms per tick). Restarting all
  timeouts after each stall is simpler, but on a machine that stalls often it would postpone detection forever.
- **An isolated layout server suspects nobody.** Otherwise two servers that reconnect to each other first would agree
  that everybody else is dead.
- **A heartbeat of an old epoch does not count.** It is answered with the layout. A node that can send but not receive
  therefore drops out at the next epoch change and is not added again.
- **Quarantine counts removals from the layout, not crashes.** From the third removal, with less than 32 s between
  removals, a node waits 2, 4, 8 and then 16 s. Counting crashes misses loops that have no crash, such as a slow disk
  that misses each seal, or controllers with different configurations. During an outage groups ignore the quarantine,
  so repeated power losses do not shrink them.

The transport's reconnect backoff grows to 100 ms while a node is down, and only a successful connection resets it.
A layout server otherwise sends on the node's own connection, so the next kill of that node would have been detected
100 ms late. It now opens its connection as soon as the node returns. This was found by reading the transport.

## Measurements

These come from the scenario harness of the layout tests: real layout servers in virtual time, with fake storage,
0.25 ms per message and 2 ms per disk task. They count protocol steps, and are not commit gaps of real processes. Each
mechanism was disabled alone.

| Scenario | With | Without | Mechanism |
|---|---|---|---|
| Sequencer killed, until the next layout is decided | 8.75 ms | 481 ms | failed reconnect |
| Sequencer paused, likewise | 481 ms | | |
| Only one layout server hears a replica; epoch changes in 300 s | 1 | 41 | f+1 suspicions |
| A replica restarts every 1.5 s; epoch changes in 300 s | 46 | 200 | quarantine |
| A spare never records the seal; epoch changes in 300 s | 0 | 272 | probing ([reconfiguration](reconfiguration.md)) |

Thirty minutes with 1% message loss and a pause of up to 200 ms on six nodes every second cause no epoch change. A
one-off run of 400 random schedules of kills, restarts, pauses, one-way cuts and loss went through 4,343 epochs. No two
nodes learned different layouts for one epoch, and each cluster was available 5 s after the last fault.

Disabling the observer's clock or the isolation rule at first failed no test. Both tests silenced the storage nodes
along with the sequencer, and a controller that hears no storage does not seal. Their replacements delay the sequencer
alone, and each fails without its mechanism.

With 1,003 nodes in 330 stripes, the harness needs 0.32 s of CPU per second of idle virtual time and 70-77 ms per
failover, for all nodes together on one thread of a shared, busy machine. With 106 nodes it needs 0.036 s per second,
so the idle cost is linear. Each layout server plans the whole placement on every tick; that has not been optimized.

## A case that this design missed

A sequencer that reaches the layout servers and storage, but no gateway, has no outstanding offsets and looks idle.
Gateways and readers therefore report how long they have not heard from it, and it is replaced when all gateways, or all
readers of a shard, report 500 ms. Probes were also reduced to one a second to save idle CPU time, so the 600 ms in the
first table can be up to a second longer.

## One cut link, five epochs

The [audit](../measurements/independent-audit.md) saw five epoch changes after it cut the link between two of three servers. The
simulator's link test had passed because it had one role per machine. With the roles placed as by `sealstore init`, 15
of 54 combinations of link and placement changed the epoch: ten of them five times, and five twice.

1. A layout server asked only the gateways that it heard whether they missed the sequencer. Those were the ones on its own
   side of the link, so it ended an epoch that was serving.
2. It could not seal the nodes on the other side, so the next layout left them out, and two more epochs added them back.
3. The next sequencer in the rotation was at the other end of the same link, and the sequence repeated from there.

Now f+1 servers must find the sequencer cut off. The server that misses the fewest live nodes controls first, and a node
that any server suspects does not become the sequencer while there is another. In `PartialPartitionScenarioTest` the link
causes no epoch change, or one if the sequencer loses all gateways or readers. The three changes were not tested apart.
Relaying seals through a third server would also cover a cluster in which every server misses some node; it was not built.

## A commit without an outcome for 10 s

`OnlineOperationsTest` once lost a commit for 10 s on two starved cores, and its logs were not kept. Repeating it on two
CPUs beside two to six busy loops did not reproduce that, but the logs showed two things: a restart takes up to 19 s
there, and processes stall for hundreds of milliseconds. A simulated rolling restart with restarts of 16 s and random
pauses of up to 200, 400 or 800 ms had the same symptom in 4 of 90 seeds, each with this cause:

1. The stopping node is the sequencer and a replica. Its hand-over seals the stripe.
2. Another replica answers after the grace period, and is left out. The stopping node stays a member, to avoid a copy.
3. It exits. The stripe has one live member of two, and no recovery quorum until the node has restarted.

Waiting longer for the late replica does not help when it is suspected, and if it is dead, the smaller group is the one
that can recover (reasoned). So a stopping node now stays, within its 3 s limit, while a group has no quorum without it,
and the controller completes that group at once. The symptom then occurred in 0 of 600 seeds. That the original failure
had this cause is an inference.

## 5,000 holes on real processes

The sequencer fills a hole after 25 ms, so holes reach a failover only if it dies first. `HoleInjector` announces entries
of 8 MB, for which the sequencer waits 400 ms longer, and kills it 10 ms after the last grant. The first version measured
gaps of 418 and 464 ms on an oversubscribed machine. We suspected its own cold code, which runs while commits already
wait, so it now takes 2,000 offsets before the benchmark and reports its share of the gap, about 30 ms. That warm-up at
first announced large entries too and never got its `Filled` messages, probably because an idle sequencer triples the
timeout, which then exceeds the 1 s of the stall detector.

## Where a failover's time goes

Gaps of 250-260 ms after a killed sequencer were measured on an oversubscribed machine. On a quiet 32-core virtual machine
they were 69-107 ms, with no change to the failover. Three kills on the busy
machine, with gaps of 90, 103 and 115 ms, divide as follows by the nodes' logs.

| Step | Time |
|---|---|
| SIGKILL until the process has exited | 25-35 ms |
| SIGKILL until a controller starts, so detection adds almost nothing | 27-31 ms |
| Promise, seal, copy and accept | 49-74 ms; 17-27 ms when a layout server rejoins |
| The rest, until a commit is acknowledged | about 10 ms |

The third step was not divided further, and nothing was changed, because the gap is a third of its target.

The benchmark at first paused a gateway 6 s after restarting it. Its connections had not returned, so the fault cost 6 ms
and measured nothing. Gateway faults now lie 39 s apart.

## The suite on a busier machine

On that quiet machine, with 14 CPUs per cluster, killed and paused storage nodes had cost gaps of 12-30 ms, and a killed
gateway 20-36 ms without refusals. The later runs below had 12 CPUs, other work
beside them, and a host that stole CPU time. In one, a second cluster was started on the same CPUs by mistake for 30 s,
around the pauses of a gateway and a storage node; it has the gap of 180 ms. Both had refusals after a gateway was killed,
which lasted into the next fault, 6 s after its restart. The likely cause is that one gateway still had all clients then.

Each value is one run with two gateways, at 94,000-177,000 commits/s. The first of a cell is from the most disturbed run.

| Fault | Target gap | Longest commit gap, ms | Seconds until one meets the objective (target 5) | Refused transactions |
|---|---|---|---|---|
| Sequencer killed | 300 ms | 123, 105, 102 | 1, 1, 1 | none |
| Sequencer killed with 5,000 holes | 300 ms | 174, 115 | **over 7**, 1 | 95,000, 0 |
| Sequencer paused | 1 s | 487, 561 | 3, 2 | none |
| Sequencer cut off | 1 s | 523, 532, 527 | 2, 1, 1 | none |
| Storage node killed | 100 ms | 68, 41, 18 | 4, 5, 0 | 22,000, 33,000, 0 |
| Storage node paused | 100 ms | **180**, 34, 15 | **over 7**, 2, 0 | 438,000, 0, 0 |
| Storage node slow | 100 ms | 18, 34 | 0, 0 | none |
| Reader killed | 100 ms | 39, 29, 10 | 1, 0, 0 | 12,000, 0, 0 |
| Reader paused | 100 ms | 16, 21 | 1, 0 | none |
| Reader slow | 100 ms | 33, 49 | 4, 5 | none |
| One of two gateways killed | 100 ms | **114**, 45, 64 | **over 7 in all** | 51,000, 45,000, 188,000 |
| One of two gateways paused | 100 ms | 89, 86 | **over 7 in both** | 472,000, 48,000 |
| One of two gateways slow | 100 ms | 32, 44 | 1, **6** | 36,000, 72,000 |
| One of four gateways paused | 100 ms | 50 | 2 | none |
| One of four gateways slow | 100 ms | 42 | 2 | 7,500 |

The catch-up of a reader at that time, one run each:

| Case | Transactions behind | Caught up after | Transactions/s | Appended/s |
|---|--:|--:|--:|--:|
| Replay: 10M records, 12 CPUs, disk | 5.0M | 14.0 s | 464,000 | 105,000 |
| `--trim`, a restore beside a new checkpoint: 4M records, 8 CPUs, `tmpfs` | 5.7M | 6.0 s | 1,024,000 | 80,000 |

## The suite with three gateways

The [table](../measurements/fault-runs.md#what-a-fault-costs) followed a [third gateway](gateway-failover.md#three-gateways-by-default) and the
[overload detector](overload.md#a-backlog-is-not-an-overload). Each thread's CPU time was sampled every 2 s. A killed gateway no longer
causes refusals. What remains has these causes, none of which is fixed:

- **The next limit is one reader.** In the first run's refusals during the pauses and the slow reader, the serving reader's
  thread was 83-100% busy while the gateways were mostly at 35-85%. A restarted reader stayed near 100% for about 20 s, so the two
  faults after `kill:reader` are double faults. The schedule was not changed to avoid that.
  One run with three replicas, at 133,000 commits/s, refused nothing. It met the objective 4, 0 and 0 s after a slow, paused
  and killed reader, and 2 s after a gateway's pause that followed the restart. The default stays at f+1, because a third
  replica takes half as much memory again for the records, and one run is little evidence.
- **A cold gateway gets its clients back at once.** An idle process reports spare capacity. In the third run it used 98% of
  its thread and another core for the compiler, refused for 3 s, and lost its clients again.
- **A long drain.** At 166,000 commits/s, the backlog of a paused sequencer took 6 s, with a p99.9 of 3 s and no refusal.
  The load generator used up to two cores beside its event loops then, probably for garbage collection.

The column of seconds until the objective hides a relapse, so the table also counts the seconds that miss it.

A first `lag-benchmark --trim` with `--duration 100` ended at that limit without a result. The run in the table has the default
of 150 s, and its reader was paused for about 70 s, because the script waits for a whole checkpoint.

## The gap of a paused gateway's own clients

A p99.9 latency of 1,049 and 1,343 ms suggested that these clients missed their target gap of 1 s. The guesses were a timeout
that an earlier stall had doubled, and timer ticks that a busy client stretches. The benchmark now reports the gap of each
thread, and a temporary log in the client divided it, for seven pauses at 81,000 to 137,000 commits/s.

| Step | Time |
|---|---|
| Silence until the ping, 16 ticks | 153-161 ms |
| No pong, 46 ticks | 483-501 ms |
| Backoff before the reconnect | 6-19 ms |
| Connect and first reply, read for three pauses | 5-24 ms |
| Commit gap | 678-699 ms |

No timeout had doubled, and a tick took 10.5 to 10.9 ms instead of 10. The p99.9 latency also includes the drain of the backlog:
one pause had a gap of 690 ms and a p99.9 of 1,004 ms. The timeouts were therefore not changed. Each pause affected one of four
connections. The gap by thread was not measured for a slow gateway, or for a pause while a reader catches up, as in the full suite.

## Returning to a restarted gateway

| Option | Result |
|---|---|
| Report spare capacity only some time after the start | Not built: code is compiled by load, not by time |
| Limit the rate of returning connections | Not built: one of four connections is already too much |
| For 2.5 s, choose between both gateways by their unanswered requests | Chosen (`GradualReturn`) |

The home gateway gets only as many requests as it answers, so the client needs no schedule. The previous connection was
already kept open for 3 s. Runs alternated in this order, each with two kills, on 14 CPUs of a shared, busy machine.

| Client | Load, commits/s | Refused transactions | Worst p99.9 after a return, in a second without refusals |
|---|--:|--:|--:|
| Old | 89,000 | 8,131 | 500 ms |
| New | 98,000 | 0 | 167 ms |
| Old | 100,000 | 7,386 | 406 ms |
| New | 106,000 | 0 | 122 ms |
| Old | 137,000 | 13,934 | 111 ms |
| New | 132,000 | 0 | 156 ms |

Only the first run had two connections on the killed gateway, and that gateway lost its clients again. An earlier run of the old
client, with one kill, refused 5,976. A return still misses the latency objective for up to five seconds.

Replies of the previous gateway no longer count as evidence that the current one is alive, because they would hide its pause.
If the previous gateway pauses during the return, the requests sent to it wait for their resend after 2 s (reasoned). A
redirect still moves all load at once, also to a gateway that has just started.
