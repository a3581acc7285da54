# drain-keeps-epoch-sealed

**Found by** an independent tester (a model) of reconfiguration. It was a regression of [the wait for busy disks](bug-slow-disks-repeat-epoch-changes.md), and in no release.

**How it showed.** During a drain, one replica's disk hung and the controller was cut from another. Commits stopped for 12 s.

**Cause.** A planned change did not time out while any replica was busy. The other layout servers, which reached a quorum, waited for that controller.

**Fix.** The seal does not wait for disks if the replicas that are idle, and that f+1 layout servers do not suspect, would complete it. Their silence is then the controller's own problem.

The Paxos phases [wait for disks too](bug-slow-layout-disk-blocks-repair.md), but need no such rule: the servers that the controller cannot reach do not wait for it.

**Limit.** The copies after the seal still wait for up to 10 s, if the link is cut only then.

**Test.** `HungDiskAndCutLinkScenarioTest.resumesCommitsAfterFaultsDuringSeal`. `resumesCommitsAfterFaultsDuringCopies` has a gap of 11 s, and is expected to fail.
