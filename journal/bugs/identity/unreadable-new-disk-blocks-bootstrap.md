# unreadable-new-disk-blocks-bootstrap

**Open.** No commit exists yet, so none is lost. **Found by** simulator seed 8027 on `b200a79f`.

**How it showed.** For a minute, the bootstrap answered "Waiting for the storage nodes=[node-5]".

**Cause,** from the trace. Before the first epoch, a sector of that node's log file became unreadable, a file was truncated, and all nodes lost power.
`StateFileRepair` then waits for the file or for the other members, of which there are none before the first epoch. The bootstrap waits for this node.

**Fix.** None. The bootstrap names the node, and the node's log names the file and a remedy. A new cluster's node can also start with an empty directory. The simulator's operator does neither.

**Test.** None. `scripts/simulate --seed 8027` reproduces it on that commit.
