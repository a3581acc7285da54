# outdated-reference-counts-as-slowness

**Found by** a developer (a model), when a change of the simulator's schedule failed `SlowGatewayScenarioTest.leavesOnlyGatewayThatIsSlowBeyondNoise`. **Fixed.**

**How it showed.** Noise lowered a healthy gateway's weight, in one of 16 seeds.

**Cause.** When all latencies rise at once, the median follows half a second later. A gateway collected 30 of the 50 units of evidence in that time, and ordinary noise added the rest.

**Fix.** A sharp rise of the reference discards the evidence.

The first version failed `CongestedGatewayScenarioTest`. Two guesses blamed the overflow to other gateways, and were wrong: a congested gateway misses reports of the median, and then uses its own latency as the reference. That is now exempt.

**Test.** `LatencyWeightTest.discardsEvidenceAgainstReferenceThatThenRises`. The scenario is unchanged.
