# slow-gateway-weight-undershoots

**Found in** the project's own records: a simulator test that passes with its seed was run with others. The bug is open.

**How it showed.** One gateway has all clients, and an empty one that is no faster returns. The first should give up half of its clients.
`SlowGatewayScenarioTest.givesOnlyHalfOfItsClientsToEmptyGatewayThatIsNoFaster` failed for 15 of 60 seeds. With seed 3 the weight fell to 30, where 50 is the limit.
More clients move than necessary. `balancesLatencyWithoutOscillation` also failed once at a utilization of 0.85, with 87 moves against a limit of 80.

**Cause.** Not established. `LatencyWeight` sets the weight.

**What failed.** Two changes of `LatencyWeight` each broke `leavesSlowGatewayForEmptyOneInSteps`, and were dropped.

**Test.** `SlowGatewayScenarioTest.givesOnlyHalfOfItsClientsToEmptyGatewayWithEverySeed` is expected to fail. It tries 48 seeds and stops at the first failure,
because any change of message traffic changes which seeds fail. For the same reason such a change can make the test with one seed fail.
