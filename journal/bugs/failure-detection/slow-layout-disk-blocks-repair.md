# slow-layout-disk-blocks-repair

**Found by** an independent tester (a model) of the core. Version 0.2.0 has it too.

**How it showed.** One of three layout servers took 9 s for a write, which is below the 10 s of a hung disk. A spare never replaced a dead replica, and the next failure stopped the cluster.

**Cause.** A planned change needs the promise of every planned layout server. Its timeout ended at 8 s, and each new attempt has a new ballot, which needs a new write.
Both Paxos phases had the same mistake: if the quorum needed such a disk, no failover ever finished.

**Fix.** A layout server's heartbeat says whether its disk is busy, as a replica's does. An attempt does not time out while a vote that it lacks waits for such a disk, for up to 20 s in each phase, which is two writes.

A second tester (a model) found that a slow spare replica then still never joined (slow-spare-never-joins). Its 10 s counted from the start of the attempt, which the promises had used up.
Counting from the start of the probing was not enough, because its seal can wait behind another write. It now has 20 s too, unless its disk hangs.

That tester also found a regression (slow-layout-spare-joins). A slow spare layout node now joined instead of a fast one, and a later failover that needed its vote took 18 s.
The timeout had been the only test of its disk. A joining server is now awaited only if no spare that has promised can replace it.

Replacing a slow layout server was rejected by reading. It writes once a minute, so a verdict on its disk would be minutes old.

**Cost.** A repair waits for the slow disk, though commits do not. If the quorum needs that disk, an epoch change stops commits for one or two of its writes. `status` does not call it slow.

**Test.** `SlowLayoutDiskScenarioTest`.
