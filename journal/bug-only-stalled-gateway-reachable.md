# only-stalled-gateway-reachable

**Open. Found in** the project's own records ([end-to-end failover](end-to-end-failover.md)).

**Symptom.** A client reaches one gateway only, and that gateway reaches no sequencer. The client commits nothing, while the other gateways work.

**Cause.** The remedy for a stalled gateway is that its clients leave. The layout servers do not know a client's links, and gateways exchange no requests.

**Fix.** None was tried. A stalled gateway would have to relay requests through another, which is a new protocol path.

**Test.** `GatewayLinkScenarioTest.commitsForClientThatReachesOnlyStalledGateway`, expected to fail.
