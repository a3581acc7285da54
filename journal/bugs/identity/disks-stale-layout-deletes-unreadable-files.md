# disks-stale-layout-deletes-unreadable-files

**Found by** an independent tester (a model) of the disks. It was a regression of [the repair of unreadable state files](../storage/log-unreadable-index-block-crash-loop.md), and in no release.

**How it showed.** A node that had been declared lost returned, while reads of the `layout` file failed for 10 s on both current servers. Both deleted it, and the cluster refused for good.

**Cause.** `StateFileRepair` asked for the start records of all but F members of the layout that it had heard of. That was the returning node's stale layout of two, which one report satisfies.
The argument that at most F nodes delete had assumed that all of them ask about one current layout.

**Fix.** It needs F+1 reports. They come from named incarnations, so that the layout runs. Or else this node is a member, and every other node of the role has answered without a later layout.

**Cost.** After a stop of all nodes, an unreadable file beside any other silent node of the role needed an operator, until [the layout nodes were asked too](../storage/two-unreadable-state-files.md).

**Test.** `StaleLayoutScenarioTest.keepsUnreadableFilesOfCurrentServers`.
