# Refused API requests locked out the probes

**Reports.** http-refused-requests-lock-out-probes. Found by an independent tester (a model) of the HTTP API and the Python
client.

**Symptom.** 1,024 connections that each sent a wrong `Content-Type` stayed open, and the connections of `/health`, `/ready` and
`/metrics` were closed.

**Cause.** A connection counted against the clients' share only after its request had passed the checks of route, access and size.

**Fix.** A connection counts as a client from its first request that is not an accepted probe.

**Cost.** A monitor that requests a wrong path takes a client's connection.

**Tests.** `HttpListenerTest.countsConnectionsWithRefusedRequestsAsClients`.
