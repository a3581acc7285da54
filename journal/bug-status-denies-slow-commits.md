# status-denies-slow-commits

**Partly open. Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one replica dead and 0.9 s per fsync on another, `status` said "No commit succeeds" and advised waiting for an epoch change. Every commit succeeded, and no epoch change came.

**Cause.** The status reported any stall of 0.5 s as an outage that a failover would end. The controllers know that busy disks explain it, and wait.

**Fix.** The status uses that knowledge too. It says for which disks commits wait, with their remedy.

**What remains.** `available` is false during each such wait. Until a write ends or has taken 10 s, nothing tells a slow disk from one that hangs, and the other choice would call a stopped cluster available for that long.

**Tests.** `SlowQuorumStatusScenarioTest.namesDiskThatCommitsWaitFor`. `reportsClusterAsAvailable` is expected to fail.
