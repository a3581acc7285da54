# operator-unreachable-gateway-no-alert

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A firewall dropped all packets to the only gateway's port. No commit succeeded, the cluster was `available`, and no alert fired.

**Cause.** Heartbeats and probes used the node's own connection, which says nothing about its port.

**Fix.** The layout servers send their periodic probe to the node's address. A node that does not answer there for 4 s is a problem, and counts as no
gateway, reader or repaired replica. `SealstoreNodeUnreachable` fires for a failed scrape, which covers the HTTP port.

**Cost.** None: the probe replaces the one on the node's connection.

**Tests.** `HealthScenarioTest.reportsOutageIfNoGatewayAcceptsConnections`, and `alerts-test.yml`.
