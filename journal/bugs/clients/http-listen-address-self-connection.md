# Behind NAT, a healthy node failed its probes and its HTTP API

**Reports.** http-listen-address-self-connection, stress-advertised-address, operations-http-advertised-address. Found by three
independent testers (models): of the HTTP API, of the system under stress, and of operations.

**Symptom.** A node with a `listen_address` that could not reach its own advertised `address` answered 503 to `/health`, `/ready`,
`/metrics` and every API request.

**Cause.** The HTTP service is a client of its own node, and took that node's address from the cluster file like any other.

**Fix.** `HttpService` replaces its own node's address by the listen address, or by the loopback address for a wildcard, in the
one configuration that the probes, the API, the status page and the hot keys use.

**Cost.** The probes no longer show that the advertised address is wrong. `sealstore status` does.

**Tests.** `HttpFaultTest.reachesOwnNodeThroughItsListenAddress`.
