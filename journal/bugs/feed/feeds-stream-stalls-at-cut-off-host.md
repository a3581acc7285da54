# feeds-stream-stalls-at-cut-off-host

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** A host with a gateway and a reader was cut off from the other nodes. Its `/v1/changes` stream kept sending heartbeats, so the subscriber stayed, and had none of 42 commits after 45 s.

**Cause.** The reader hears of no release, so it does not know that it lags. Its empty pages look like those of an idle cluster, and the gateway passes them on without a barrier.

**Test.** `CutOffFeedScenarioTest.returnsNoEmptyPageAtGatewayThatIsCutOffWithReader` is expected to fail: 10 of 10 pages succeed, 20 to 40 s after the cut. In the control, the gateway is cut off alone, and none does.
