# cold-gateway-refusals

**Found in** the project's own records ([failure detection](../../decisions/failure-detection.md#returning-to-a-restarted-gateway)).

**Symptom.** A very busy connection returns to a restarted gateway with all of its load at once. On real processes that caused 7,000 to 14,000 refusals.

**Cause.** ea90e1d7 removed the gradual return. A weight moves whole connections, so a low weight alone does not protect against a single busy one.

**Fix.** `GradualReturn` is back: for 3 s, the previous gateway gets the requests while the new one has 8 more unanswered. A refusal by the previous one ends that.
A rate that doubles every 300 ms passed the test too, but needed a timeout for a previous gateway that pauses, and only the rule by unanswered requests has been measured on real processes.
The refusals were not measured again, so it is unknown how many the [warm-up](../../decisions/cold-start.md) prevents.

**Test.** `BusyClientScenarioTest.returnsToRestartedGatewayGradually` and `leavesPreviousGatewayThatFailsDuringGradualReturn`. The simulator has no compiler, so the test delays the gateway's replies and
shows the cause, not the refusals: all 439 commits of the first 500 ms went to that gateway.
