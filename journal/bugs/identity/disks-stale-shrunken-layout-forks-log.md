# disks-stale-shrunken-layout-forks-log

**Found by** an independent tester (a model) of the disks. 0.2.0 has it too.

**How it showed.** Epoch 2 had nodes 1 and 2. After `declare-lost` of node 1, epoch 3 had nodes 2 and 3. All stopped. Node 1 started with its disk and node 2 with an empty one. They
decided another epoch 3 and served 1 of 41 sales. Node 3 joined 10 s later with other entries at 40 offsets, and `status` was healthy.

**Cause.** Node 2 had decided epoch 3 alone, so after the loss of its disk only node 3 knew of it. The restart query tolerated one member without a start record, and separately one silent spare.
The model missed it, because its layout servers always started as a full group.

**Fix.** In a shrunken group, both count against the same F. A full group needs no change: F+1 of its members have accepted any later layout.

**Rejected.** Always waiting for more spares in a shrunken group. Every restart beside a dead host would then need `declare-lost`. A comparison of two layouts of one epoch would
report a fork, but only after it has served; it was not built.

**Cost.** If a shrunken group loses a disk or a server while a spare is down, that spare must start or be declared lost. `status` names it.

**Tests.** `StaleLayoutScenarioTest`, the search `layout-shrunken-group`, and its mutant `layout-mutant-3-shrunken-spare`.
