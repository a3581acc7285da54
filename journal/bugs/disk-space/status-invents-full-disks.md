# status-invents-full-disks

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two replicas died 2 s apart, so the stripe had shrunk in between. The printed `declare-lost` timed out, and `status`
then said "the disks of nodes=[] are full". For two layout servers it advised waiting for an epoch change that never came.

**Cause.** One node was left, and a group needs F+1. `status` knew no such state, and `Planner.hasDiskSpace` is false for dead members too.

**Fix.** Only a running member with a full disk makes a stripe full. `QuorumReporter` asks the planner whether the running nodes can fill
each group. If not, the remedy names the nodes to start or the role to add, both before and after the declaration.

**Cost.** None.

**Test.** `LostHostScenarioTest.asksForReplacementIfTooFewMembersRemain`.
