# standby-client-refuses-rebuilt-cluster

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** A Java client followed a forced failover. The former primary was created anew, with the same addresses and a new `cluster_id`, and was promoted. All calls of that client then timed out, while a new client committed at once.

**Cause.** `NetworkHost.acceptPreamble` keeps the first two cluster ids that answer, and refuses any third.

**Test.** `RebuiltClusterTest.acceptsRebuiltClusterWithNewId` is expected to fail, beside a control with the former id. A fix should accept only a cluster with the same history, which the test would then have to pass in.
