# only-stalled-gateway-reachable

**Open. Found in** the project's own records ([end-to-end failover](../../decisions/end-to-end-failover.md)).

**Symptom.** A client reaches one gateway only, and that gateway reaches no sequencer. The client commits nothing, while the other gateways work.

**Cause.** The remedy for a stalled gateway is that its clients leave. The layout servers do not know a client's links, and gateways exchange no requests.

**Fix.** None was tried. A stalled gateway would have to relay requests through another, which is a new protocol path for commits, with the client's
permissions and a further way to lose a reply. That is a feature, so this stays a [stated limit](../../../docs/guarantees.md#limits-of-the-promises). No answer is wrong: the calls time out, or report an unknown outcome.
The promise on cut links (C7) is checked for links between nodes, and does not hold for a client that cannot reach the working gateway.

**Test.** `GatewayLinkScenarioTest.commitsForClientThatReachesOnlyStalledGateway`, expected to fail.
