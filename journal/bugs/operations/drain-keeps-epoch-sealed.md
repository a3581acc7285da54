# drain-keeps-epoch-sealed

**Found by** an independent tester (a model) of reconfiguration. It was a regression of [the wait for busy disks](../requests/slow-disks-repeat-epoch-changes.md), and in no release.

**How it showed.** During a drain, one replica's disk hung and the controller was cut from another. Commits stopped for 12 s.

**Cause.** A planned change did not time out while any replica was busy. The other layout servers, which reached a quorum, waited for that controller.

**Fix.** The seal does not wait for disks if the replicas that are idle, and that f+1 layout servers do not suspect, would complete it. Their silence is then the controller's own problem.

The Paxos phases [wait for disks too](../failure-detection/slow-layout-disk-blocks-repair.md), but need no such rule: the servers that the controller cannot reach do not wait for it.

**The same mistake in the copies.** A link that was cut only after the seal, to the target or the source of a copy, still stopped commits for 11 s. The copies now follow the same rule:
they do not wait for disks if idle replicas would complete all of them. A replica that is too full for copies, or still opens its files, does not count as idle.

**Wrong guess.** A cut from the next sequencers seemed to lead into the same wait. Its test passed without a change.

**Cost.** Only a timeout differs, which the models leave arbitrary. The check scans the remaining copies, so it runs only after a tick without progress.

**Test.** `HungDiskAndCutLinkScenarioTest`.
