# operator-full-layout-spare-blocks-drain

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A spare layout node with a full disk made every `restart`, and its own `drain`, time out. They said that its disk hangs.

**Cause.** The tools waited for space on every layout node. A write that waits for space also counted as a hung one.

**Fix.** The tools rely on `fullyReplicated`, which already excludes a member with a full disk. `status` reports such a disk only as full.

**Test.** `RedundancyTest.ignoresFullDiskOfSpareLayoutNode`.
