# refusals-at-peak

**Open. Found by** an independent tester (a model), at full size.

**How it showed.** At 250,000 commits/s, the cluster refused thousands of calls a second. [Its other causes](../../decisions/refusals-below-capacity.md) are fixed. [98% of the rest](../../measurements/full-size-0.5.0.md#what-stands-in-the-way) came while both readers of one shard lost CPU time to their hosts.

In [the final audit](../../measurements/final-audit-0.5.0.md), the loss of one reader at the peak rate caused 7 and 12 million refusals, the latter on hosts that took no CPU time from the readers.

**Cause.** That shard then has less capacity than the load needs, for over a second. A gateway cannot tell this from a lasting overload.

**Why it stays.** Queuing for longer would raise the latency of every real overload by as much. The remedy is spare capacity: at [75% of the rate](../../measurements/full-size-limits-0.5.0.md), a reader's power loss caused no refusal.

**Test.** `CongestedGatewayScenarioTest.refusesNothingWhileReadersAreSlowForSeconds` is expected to fail.
