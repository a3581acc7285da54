# Unfinished handshakes could occupy the connection limit

**Reports.** handshake-slot-exhaustion, from the project's own list of limits.

**Symptom.** Idle TCP connections without a certificate filled the limit of the binary or the HTTP port, which then refused nodes and clients.

**Cause.** Both listeners counted a connection from its acceptance, and refused the newest.

**Fix.** At the limit, a new connection replaces the oldest unfinished handshake (`PendingHandshakes`). A host that has over a quarter of them
replaces only its own, so that a flood from one address cannot end the handshakes of others. A separate, smaller limit for handshakes would
have refused the thousands of clients that connect at once after a failover.

**Cost.** A map entry per handshake. A flood from many addresses can still delay new connections.

**Tests.** `TlsTest.acceptsNodeAlthoughUnfinishedHandshakesFillLimit` and `SecureListenerTest.servesClientAlthoughUnfinishedHandshakesFillLimit`.
