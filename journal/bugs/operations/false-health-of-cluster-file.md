# operator-missed-reload-healthy, operations-tolerance-mismatch

**Found by** independent testers (models) of the operator's tools and of operations.

**How it showed.** A reader that was paused during `reload` knew none of the new nodes, and one later crash stopped the cluster. Nodes that were
restarted with `tolerance = 2` kept groups of three. Both times `status` was healthy.

**Cause.** Nothing compared a node's file with the others' or with the layout.

**Fix.** Heartbeats carry hashes of the file. A difference, or a tolerance other than the log's, is a problem that clears
`fullyReplicated`, so `drain` and `restart` wait. Readers and gateways take their quorums from the layout.

The digest of `reload` could not simply be reused: it includes the addresses, which differ on purpose when nodes reach each other through proxies, as in
`sealstore chaos`. Addresses are compared only by a layout server that has reloaded, since a reload succeeds only with equal ones.

**Cost.** A changed file needs `reload` before `restart`. A missed change of addresses alone is no longer reported once all layout servers have restarted.

**Tests.** `ReconfigurationTest.followsChangedTopology`, which had asserted full replication while four nodes ran with an old file, and
`reportsOtherAddressesOnlyAfterReload`; `HealthScenarioTest.servesButReportsOtherToleranceInClusterFile`.
