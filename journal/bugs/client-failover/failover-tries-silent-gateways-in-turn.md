# failover-tries-silent-gateways-in-turn

**Found by** an independent tester (a model) of the core.

**Symptom.** 54 connections used nine gateways, of which several were paused together. With TLS and three paused, some connections had no commit for 4.0 to 7.2 s.
Without TLS and with seven paused, that took up to 12 s, and calls ended as unknown. The promise is 2 s.

**Cause.** `GatewayConnection` tries one gateway at a time, and learns weights only from its own. Each further silent gateway costs 600 ms, or 3 s with TLS,
and from the third timeout these double.

**Partial fix.** A client cannot tell a silent gateway from a queue of handshakes, so the timeouts and the order stay. While the gateway that follows a timeout
has not answered, `GatewayProbe` pings a further one every 600 ms, and the first to answer is used. One probe is open at a time, and an outage has at most two.
So three silent gateways cost about 2 s.

**What failed: seven probes.** They cut the case of seven paused gateways from 17 s to 4.6 s, and the tests passed. But saturated gateways then recovered more slowly.
Each figure is one run on a busy machine: nine gateways on one CPU, and 3,000 TLS connections that each commit every 2 s.

| Probes | Three paused: longest call, s | All paused for 5 s: opened connections, thousands | Failed calls then |
|---|---|---|---|
| 0 | 7.0, 6.9, 7.5 | 11.2, 11.1, 11.7 | 1,358, 914, 2,523 |
| 2 | 2.4, 2.0 | 17.4, 17.1 | 0, 1,500 |
| 7 | 2.1 | 31.6 | 3,220 |

**Cost.** Up to two more connection attempts per client and outage. With three paused, every variant opened about 1,280 connections. 60,000 clients were not measured.
Clients with slow uploads [can stall for much longer](probes-stall-slow-uploads.md) than before.

**Still open.** More than three silent gateways in a row cost as much as before, and a new TLS connection whose first two are silent probes only after its 3 s timeout.
A fix needs a sign of life that is cheaper than a handshake.
**Python** has the same mistake (from its code): `Gateways` tries one URL at a time, for 3 s each. That was not attempted, and has no test.

**Tests.** `GatewayProbeTest`. `SilentGatewaysScenarioTest` shows the open part, and is expected to fail.

**Ended for Java** by [racing connections](../../decisions/racing-connections.md).

**Ended for Python** likewise: after a silence it probes `/ready` of one more gateway every 50 ms, and takes the first that answers. Its test is `test_sends_request_to_only_one_of_several_silent_gateways`.
