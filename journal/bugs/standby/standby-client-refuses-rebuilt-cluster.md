# standby-client-refuses-rebuilt-cluster

**Found by** an independent tester (a model), on real processes.

**Symptom.** A Java client followed a forced failover. The former primary was created anew, with the same addresses and a new `cluster_id`, and was promoted. All calls of that client then timed out, while a new client committed at once.

**Cause.** `NetworkHost.acceptPreamble` keeps the first two cluster ids that answer, and refuses any third.

**Fix.** The client of a pair connects to any cluster id, since every gateway refuses the requests of another log. It changes to the log of an unknown cluster id only if `LogReport.isSuccessor` says that a failover has derived that history from the client's. It also follows a cluster file with a new id.
A client that has never been served accepts what a new one with its configuration would.

Comparing only the history id fails at a forced failover to the rebuilt cluster, which changes it. Accepting every cluster would sell seats at one that was bootstrapped empty by mistake.

**Cost.** A field of wire version 6. Below that version, a running client does not follow a forced failover to a rebuilt cluster.

**Tests.** `RebuiltClusterTest`, which now uses connections, because the decision follows the preamble, and `ClusterFileWatcherTest.reportsNewClusterIdWithinPair`.
