# status-denies-slow-commits

**Partly open. Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one replica dead and 0.9 s per fsync on another, `status` said "No commit succeeds" and advised waiting for an epoch change. Every commit succeeded, and no epoch change came.

**Cause.** The status reported any stall of 0.5 s as an outage that a failover would end. The controllers know that busy disks explain it, and wait.

**Fix.** The status uses that knowledge too. It says for which disks commits wait, with their remedy.

**Second fix.** `available` was still false during every wait, which raised the critical alert for as long as the disk was slow. It is now true if the quorum needs only disks that have been completing slow writes,
and a request has completed within 10 s. The problem stays listed, so the cluster is not healthy.

**Cost.** If a slow disk then hangs, `available` becomes false after 10 s instead of 0.5 s.

**What remains.** `available` is false until the disk has completed five writes of over 1 s, and so also in waits for writes of just under 1 s. For the first wait no fix exists: until that write ends, every message
is the same as with a disk that hangs, and the other choice would call each such outage available for 10 s.

**Tests.** `SlowQuorumStatusScenarioTest`, in which `reportsClusterAsAvailable` is expected to fail.
