# removed-role-blocks-recovery

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** While all nodes were stopped, a member lost its `storage` or `layout` role in the cluster file. The cluster did not serve again. `status` said to wait, and `declare-lost` refused the running node.

**Cause.** A restarted group needs a reply from every member's role, and `status` asked only whether each process was up. The manual said that a stop suffices for a change of roles.

**Fix.** `status` names the member and tells the operator to give the role back, and the manual says to drain first. The wait itself is right: the other disks may be old copies, so a missing member needs the operator's declaration.

**Not done.** The tester proposed that `reload` refuse such a file. A stopped node stays a member for 15 s, so that would also refuse the released procedure in a running cluster, where a spare takes over.

**Test.** `ChangedNodeSettingsTest.namesRemedyForMemberWithoutItsRole` follows the printed remedy.
