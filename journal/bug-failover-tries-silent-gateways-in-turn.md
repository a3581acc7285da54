# failover-tries-silent-gateways-in-turn

**Found by** an independent tester (a model) of the core.

**Symptom.** 54 connections used nine gateways, of which several were paused together. With TLS and three paused, some connections had no commit for 4.0 to 7.2 s.
Without TLS and with seven paused, that took up to 12 s, and calls ended as unknown. The promise is 2 s.

**Cause.** `GatewayConnection` tries one gateway at a time, and learns weights only from its own. Each further silent gateway costs 600 ms, or 3 s with TLS,
and from the third timeout these double.

**Test.** `SilentGatewaysScenarioTest`, expected to fail.

**Python** has the same mistake (from its code): `Gateways` tries one URL at a time, for 3 s each.
