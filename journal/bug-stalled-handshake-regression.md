# stalled-handshake-regression, handshake-test-deleted

**Found in** the project's own records: 960db6ad fixed this, and ea90e1d7 removed the fix with its test.

**Symptom.** A TLS client that left an unavailable gateway for a paused one waited 3 s for the handshake.

**Cause.** The handshake's timeout is long because a gateway queues handshakes when many clients connect. But the gateway that was left runs, and recovers with the cluster.

**Fix.** The handshake after leaving an unavailable gateway has the 600 ms of a ping again.

**What remains.** A new client whose first gateway is paused still waits 3 s. It cannot tell that from a queue of handshakes, and leaving such a queue makes it longer;
`waitsLongerForTlsHandshakeThanForPing` requires that wait, and the protocol's page states it.

**Test.** `FailoverTest.returnsToUnhealthyGatewayWithinOneSecondIfNextHandshakeStalls`, restored with its former limit.
`FailoverTest.reachesSecondGatewayWithinOneSecondIfFirstHandshakeStalls` is expected to fail. Both it and the required wait could hold only with two handshakes at once.
