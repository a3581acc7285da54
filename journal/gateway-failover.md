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
   4-7 ms and the cold p99 stayed at 26-113 ms after all clients had moved, as it did for a paused gateway. The
   [benchmark](../docs/fault-testing.md#what-a-fault-costs) therefore has rows with four.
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
