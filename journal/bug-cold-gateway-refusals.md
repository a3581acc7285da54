# cold-gateway-refusals

**Open. Found in** the project's own records ([failure detection](failure-detection.md#returning-to-a-restarted-gateway)).

**Symptom.** A very busy connection returns to a restarted gateway with all of its load at once. On real processes that caused 7,000 to 14,000 refusals.

**Cause.** ea90e1d7 removed the gradual return. A weight moves whole connections, so a low weight alone does not protect against a single busy one.

**Fix.** None was tried. The refusals were not measured again, so it is unknown how many the [warm-up](cold-start.md) prevents.

**Test.** `BusyClientScenarioTest.returnsToRestartedGatewayGradually`, expected to fail. The simulator has no compiler, so the test delays the gateway's replies and
shows the cause, not the refusals: all 439 commits of the first 500 ms go to that gateway.
