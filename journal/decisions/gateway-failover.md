# Leaving a slow gateway

## Problem

A client left a gateway only when it was silent or unhealthy. One that ran for 5 ms of every 25 still answered pings, so
its clients stayed and were refused for as long as the fault lasted. But from a client, that looks exactly like an
overloaded cluster, in which 60,000 new TLS connections would be the worst response.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Leave after refusals or slow replies | Every client leaves in an overload |
| The client probes a second gateway first | The probe is the handshake, so the storm is the same |
| Gateways compare their request latencies | An idle gateway always wins, and one bulk load would move for ever |
| Gateways compare a fixed piece of work | Chosen |

The work is a timer at a random time plus a round trip to the sequencer, minus the least round trip of the epoch. It sees a
starved process, a long event loop and a congested link, but not distance. A slow sequencer raises it for all gateways.
The gateway that is worse sends `Redirect`, and the client moves once the target has answered a ping.

## What failed

1. **All gateways slow at once.** In the simulator one median rose before another's, and clients moved. A `Pong` now
   includes the latest sample.
2. **One of eight is always fast.** The first rule needed two bad windows and any one gateway that was three times better.
   It passed with two gateways. On 24 virtual machines at 80% of capacity, with delays of 2-30 ms, every gateway redirected
   50-300 clients/s, and the peak fell from 125,000 to 100,000 commits/s. Now a gateway's best of three windows must be worse
   than the means of a majority, and a target gets at most 64 clients a round. `NoisyGatewayScenarioTest` had 24 redirects
   in a minute with the first rule, each for a gateway's only client, and has none now.
3. **Two gateways cannot show the target.** At 70% of their joint capacity, the survivor is saturated: its own delay was
   4-7 ms and the cold p99 stayed at 26-113 ms after all clients had moved, as it did for a paused gateway. That
   [changed the default](#three-gateways-by-default).
4. **A swap instead of a balance.** With four connections, a saturated gateway gave all of them to one that had just
   recovered, because the share doubles faster than a backlog drains. It happened in both long runs, and cost up to 20 s of
   refusals. A gateway with more clients than its targets now stops at the mean and pauses for 2 s. In one later run the
   same situation moved two connections.
5. **Refusals charged to the wrong gateway.** Requests in flight are answered by the gateway that a connection has left,
   which is the overloaded or stopping one. The client counted those refusals against the new gateway: `OVERLOADED` lowered
   its admission rate for the whole thread, and a second `UNAVAILABLE` closed the new connection. A code review found
   this, and two cases in `FailoverTest` reproduce it; its cost under load was not measured.

## Cost

A gateway sends about 25 probes a second. Detection takes three windows of five samples, about a second, and took up to
4 s when the delay was near the threshold. Meanwhile clients of a saturated gateway are refused.
With two gateways and tens of thousands of clients, the limit of about 200
handshakes a second per target makes a move take minutes (reasoned).

## Three gateways by default

With two gateways at 70% of capacity, one table had no refusals after a gateway was killed, and a later one had them for as
long as the fault lasted. The candidates were a regression, an admission limit that is too small, and the gateway's CPU.

It is the CPU. The survivor's thread was 98-99% busy at 115,000-125,000 commits/s, about 8 us per commit, as
[before](../measurements/single-host.md#budget-per-commit). Socket writes and reads were 44% of its profile, and no other method had 4%. The
first table was measured at 78,000-125,000 commits/s and the second at up to 177,000. The unchanged code at 118,000 again
refused nothing while a gateway was down, so capacity had risen and nothing had regressed. A faster gateway would not
help for long: in the closed loop, both gateways and both readers are 80-90% busy, so 70% of two is always more than one.

Each row is one run on 14 CPUs of a shared, busy machine, with four connections. A fault's cell has the seconds until one
met the objective, and the refusals.

| Gateways | Load, commits/s | Busiest survivor | Killed | Paused | Slow |
|---|---|---|---|---|---|
| 2 | 124,000 | 99% | 1 s, 0 | 3 s, 33,000 | 3 s, 102,000 |
| 3 | 133,000 | 88% | 0 s, 0 | 2 s, 0 | 2 s, 13,000 |
| 4 | 123,000 | 82% | 0 s, 0 | 2 s, 0 | 2 s, 42,000 |

A loop that is 88% busy has more reserve than that suggests, because its batches grow: one gateway with half the load was 80%
busy. The cost of the third gateway, in alternating runs, of which the first four shared two CPUs with a test suite:

| Gateways | Closed loop, commits/s | Server CPU per commit | Memory after the start, proportional set size |
|---|---|---|---|
| 2 | 145,000, 138,000, 182,000 | 42.5, 44.9, 32.9 us | 2,066-2,078 MiB |
| 3 | 137,000, 179,000, 193,000 | 48.2, 37.9, 33.4 us | 2,261-2,287 MiB |

It costs 200 MiB, and this noise hid the rest. [Later runs](../measurements/baseline.md) on two quiet machines put it at about 6% of the capacity of 14
CPUs and a quarter more CPU per commit, in every role, probably because batches are smaller. A fourth gained nothing. The default is 2f+1, which also gives each
of the 2f+1 hosts of `sealstore init` one gateway. Where the gateways alone bound the capacity, as with a connection per
client, two of three have 67% of it, and 70% needs four (computed).

## Reconnects after an outage of the whole cluster

Seen three times on virtual machines, with 54 gateways, 60,000 TLS clients with a connection each, and an open loop at 70%
of capacity that continued through a power loss of all servers. The gateways were back in 4 s and the readers in 35-57 s.
Commits then stayed at about 10% of the offered rate for another 50 s, with latencies of 10-35 s. The gateways' loops ran
53 iterations a second with queued handshakes, the generators' threads were 85-93% busy, and each client opened about 100
connections. Staying 2 to 16 s at each unhealthy gateway cut that to about 55, but did not shorten the slow phase.

### The scaled-down run did not reproduce it

One shard, four gateways on two CPUs, 4,400 TLS connections, and 7,500 visits/s against a capacity of 11,000 commits/s. All
nodes were killed and restarted, the readers 30 s later. The slow phase lasted 12 s and averaged two thirds of the offered
rate. Each column is one run from the same data on a shared, busy machine. The candidate is described below.

| | Current client | Candidate |
|---|---|---|
| Start of the readers to the first commit | 14 s | 14 s |
| Start of the readers to a steady 7,000 commits/s | 26 s | 24 s |
| Commits in the first 10 s with any | 47,900 | 57,800 |
| Connection attempts refused, before the gateways listened | 114,900 | 108,000 |
| Reconnects after an unhealthy answer | 13,400 | 17,000 |
| Reconnects after a handshake timeout | 10,500 | 9,500 |
| Reconnects after a ping timeout or a TCP timeout | 0 | 0 |
| Pings of another gateway, each on a new connection | 9,500 | 3,300 |

Of about 35 connection attempts per client, 26 were refused and cost no handshake, so a count of opened connections
overstates the gateways' work.

### Three causes of excess load

Each was measured with one connection on the scripted clock of `FailoverTest`.

| Cause | Current client | Candidate |
|---|---|---|
| One served reply resets the stall count: moves in 25 s while one shard is unavailable and another serves | 73 | 6 |
| Each refused request has its own backoff of at most 640 ms: resends of 100 requests in 4 s | 1,264 | 6-10 |
| Failed pings of the home gateway never back off: pings in 120 s | 14 | 3-5 |

The first is the likeliest cause on the virtual machines (reasoned): readers of different shards return at different times,
and from the first of them on, the longer stays no longer apply. A cluster with one shard cannot show this, so the next
reproduction needs several, restarted at different times.

The candidate treats three moves in a row as an outage, which ends only when no gateway has been unhealthy for 5 s. During
it, a connection resends one refused request every 500 ms and does not ping its home gateway; after it, those pings back
off. Its gain in the run above is within the noise. A first version that paced resends and pings
outside outages too failed two scenarios: a commit took 382 ms during a gateway's restart, and a client did not return to a
recovered gateway within 15 s.

It was adopted after one run of each on virtual machines, side by side: 20 gateways, 3 shards, 20M records, 30,000 TLS
connections, 68,000 commits/s. Both made their first commits 24 to 26 s after the restart. The full rate was back after 37 s
without the change and after 31 s with it, 11,486 against 5,496 outcomes stayed unknown, and both audits passed. That cluster's
slow phase was much shorter than the large one's to begin with, so the cure of the large case is not shown.

**It was not the cure.** A large cluster with paced clients had the same slow phase. One shard was
[still replaying](../measurements/restart-time.md), and the reconnects were probably an effect of that, not the cause.

## A failover moved every client

On 54 gateways with 60,000 TLS clients, a power loss of the sequencer caused rejections for 3 s, and a pause of 5 s caused them
for 11 s. The guess was that the old sequencer did harm when it resumed. The run's logs show that it did not: it adopted the
new epoch, suspected nobody, and rejoined the layout servers in one planned change, as it had after the power loss. The harm
began 3 s before it resumed.

| Second after the fault | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Power loss: commits, thousands | 42 | 187 | 169 | 148 | 152 | 156 | 149 | 151 | 150 | 161 | 141 | 159 |
| rejections, thousands | 0 | 29 | 82 | 1 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Pause: commits, thousands | 3 | 24 | 152 | 213 | 121 | 124 | 112 | 158 | 111 | 121 | 149 | 158 |
| rejections, thousands | 5 | 5 | 193 | 239 | 67 | 24 | 95 | 44 | 23 | 93 | 22 | 0 |

The new epoch started 797 ms after the pause, and a gateway called itself unhealthy after a stall of 750 ms, a constant meant
to be "longer than a failover". Its 1,100 clients then reconnect, at 1 to 2 ms of event loop per handshake, which fits the two
seconds without commits. They return home 5 to 10 s later, which fits the end at 11 s. The power loss, with a gap 29 ms shorter,
would have stayed mostly below the threshold. This is inferred, because the run did not record the clients' counters.

| In the simulator | Clients that moved before | After |
|---|--:|--:|
| A failover of 1.03 s, 66 clients | 61 | 0 |
| All readers paused for 0.5 s, 6 clients | 3 | 0 |

The second row is another trigger: 60 ms of silence from a shard's readers made a gateway unhealthy at once, and the backlog of a
failover can cause that. My first scenario showed no move at all, because its clients were so busy that they never pinged.

A larger constant would delay the clients of a gateway that really is cut off, who have 1 s. Instead an impaired gateway pings
up to eight others. If half of them have no spare capacity either, it keeps its clients, for at most 2 s, since they may all be on
one side of a partition. If most are fine, it refuses requests, so that busy connections leave too. Readiness is unchanged.

A local staged cluster with TLS, 3 gateways and 1,500 clients confirmed the moves, but not the rejections: on four shared CPUs
at 2,100 commits/s, neither version rejected anything. Each had one run. A plain pause of the sequencer for 5 s gave a gap of
0.6 s and no new connection, and its resumption only the planned epoch change. With the other layout servers stopped for 0.4 s as
well, the gap was 1.07 s before the change, with 209 new connections and 237 more when clients returned. After it, the gap was
0.89 s, with none.

On 60 gateways at 255,000 commits/s, the latency was then back to its usual level 5 and 4 s after two such pauses. Their gaps, 595
and 544 ms, were below the old threshold too, so these runs do not isolate the change.

## An isolated gateway

The [third audit](../measurements/independent-audit.md) cut a gateway off from all servers but not from its clients, and those got no commit for the
whole 8 s. The backlog counted as an overload, each refusal counted as a reply, and so no client pinged. Refusing as unavailable
would have moved them, but required answers from working gateways. Now three checks in a row at which most gateways are silent have the same effect.

The first two scenarios passed without the fix. A single busy client stops at its window of 1,024 requests, so the gateway's queue stops
growing, nothing is refused, and the client pings. It takes several clients that each stay below that window. With those, and a pause of the readers
for 0.8 s before the cut, the gap lasted until the scenario ended, 3.3 s. It is now below 1.8 s, the pause included.

That first version took dead gateways for its own isolation, as a review found. With one of two gateways down, the survivor refused 238 to 321 requests in a slow
failover, and its gap rose from 1.0 s to 1.6-1.8 s (simulated, three seeds). Silence now counts only if a shard's readers are silent too. The
audit's recheck on machines ran before this condition was added.
