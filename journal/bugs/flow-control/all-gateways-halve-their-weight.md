# all-gateways-halve-their-weight

**Found by** a developer (a model), in the gateways' metrics of a restart at full size.

**Symptom.** Within 2 s of the first commit, 20 of 24 gateways halved their weight. Half of the 60,000 connections migrated, and the gateways that got too many refused calls for 25 s.

**Cause.** An overloaded gateway needs a tenth of the usual evidence, which one probe of nine times the median supplies. The median is smoothed, so after a sudden rise of all latencies, every gateway is far above it.

**Fix.** That step now needs seven slow probes, and a smoothed latency that is still above the median. A backlog in the 10 s after an outage does not count as an overload. See [the decision](../../decisions/refusals-below-capacity.md).

**Test.** `LatencyWeightTest.keepsClientsWhenLatencyOfAllNodesRisesAtOnce`. No test covers the 10 s.
