# stalled-handshake-regression, handshake-test-deleted

**Found in** the project's own records: 960db6ad fixed this, and ea90e1d7 removed the fix with its test.

**Symptom.** A TLS client that left an unavailable gateway for a paused one waited 3 s for the handshake.

**Cause.** The handshake's timeout is long because a gateway queues handshakes when many clients connect. But the gateway that was left runs, and recovers with the cluster.

**Fix.** The handshake after leaving an unavailable gateway has the 600 ms of a ping again.

**New clients.** One whose first gateway is paused still waited 3 s. It cannot tell that from a queue of handshakes, and leaving such a queue makes it longer.
Now it keeps that handshake, starts a second after 600 ms, and closes the one that is not answered first. In a mass connect each client can therefore queue at two gateways, and some handshakes are wasted.
A connection that has just failed over starts no second one, because all clients of a gateway do so together.

**Test.** `FailoverTest.returnsToUnhealthyGatewayWithinOneSecondIfNextHandshakeStalls`, restored with its former limit.
`FailoverTest.reachesSecondGatewayWithinOneSecondIfFirstHandshakeStalls` and `abandonsSecondHandshakeWhenFirstGatewayAnswers`.
The first version of the former let no gateway answer, and so contradicted `waitsLongerForTlsHandshakeThanForPing`. That test keeps its limits, and now also expects the ping of the second handshake.
