# An expired certificate kept its access

**Reports.** http-expired-certificate-resumption, found by an independent tester (a model) of the HTTP API, and
connection-outlives-certificate, from the project's own list of limits.

**Symptom.** With a TLS 1.3 session ticket, a client whose certificate had expired opened new connections and committed, and each
connection gave it a new ticket. A connection that was open at the expiry kept its access too.

**Cause.** Only the trust manager checked the validity period, and only a full handshake calls it. The periodic checks of the binary
port and of HTTP each tested the issuer alone.

**Fix.** Both use `PeerTrust`, which tests the issuer and the expiry, when a connection starts and every second. An HTTP connection is closed
after the 403. Disabling tickets would have left open connections as they were.

**Cost.** A connection is closed once when the certificate that opened it expires, also if that was renewed long before. It reconnects with the new one.

**Tests.** `SecureListenerTest.refusesOpenAndResumedConnectionsAfterExpiry`, `TlsTest.closesOpenConnectionWhenCertificateExpires` and
`CredentialsTest.distrustsExpiredCertificate`.
