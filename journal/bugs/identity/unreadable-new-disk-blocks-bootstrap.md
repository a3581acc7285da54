# unreadable-new-disk-blocks-bootstrap

**A limit of the design.** No commit exists yet, so none is lost. **Found by** simulator seed 8027 on `b200a79f`.

**How it showed.** For a minute, the bootstrap answered "Waiting for the storage nodes=[node-5]".

**Cause,** from the trace. Before the first epoch, a sector of that node's log file became unreadable, a file was truncated, and all nodes lost power.
`StateFileRepair` then waits for the file or for the other members, of which there are none before the first epoch. The bootstrap waits for this node.

**Fix.** None. The bootstrap names the node, and the node's log names the file and a remedy. A new cluster's node can also start with an empty directory.
In random runs, the simulator's operator now empties such a disk if there is still no epoch 20 s after the faults have ended.

Scripted damage reproduces the wait with an unreadable state file. After the bootstrap's seal, so does an unreadable progress file, or an unreadable log file beside a deleted progress or log file. The operator empties no disk for a read error of a log file alone.

**Rejected:** giving the file up whenever the directory has no log id. The bootstrap's seal is the start record for epoch 1, and is stored before the id. A transient read error on more than F such disks could then leave a decided epoch 1 that needs `declare-lost`.

**Test.** `DamagedNewDiskScenarioTest.bootstrapsOnceDiskWithUnreadableStartRecordIsEmptied`. The seed reproduces the case only on that commit.
