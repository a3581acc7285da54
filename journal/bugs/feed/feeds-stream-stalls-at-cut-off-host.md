# feeds-stream-stalls-at-cut-off-host

**Found by** an independent tester (a model), on real processes.

**Symptom.** A host with a gateway and a reader was cut off from the other nodes. Its `/v1/changes` stream kept sending heartbeats, so the subscriber stayed, and had none of 42 commits after 45 s.

**Cause.** The reader hears of no release, so it does not know that it lags. Its empty pages look like those of an idle cluster, and the gateway passes them on without a barrier.

**Fix.** A gateway returns an empty page only if a barrier has succeeded within 2 s, which its health probes ensure, or else after a new one. Otherwise the stream falls silent and then fails, and its subscriber moves on. In the reproduction, it has 45 of 45 commits after one reconnection.

**Cost.** During an outage of over 2 s, a feed gets no empty pages, and its read fails at its timeout like any other.

**Test.** `CutOffFeedScenarioTest.returnsNoEmptyPageAtGatewayThatIsCutOffWithReader`.
