# operations-declare-lost-hang

**Found by** an independent tester (a model) of operations.

**How it showed.** The layout group had shrunk to two members, and the host of one died together with a replica. The `declare-lost`
that `status` printed timed out in the probing phase, forever.

**Cause.** A node counts as failed when F+1 layout servers suspect it. One was left, so the dead replica stayed in every plan. A dead
sequencer would have stayed likewise.

**Fix.** Every agreement among layout servers needs F+1 of them or all that are not declared lost
(`ClusterView.getObserverQuorumSize`). Printing all dead members in the command was rejected: it spends the tolerance of groups that
have a quorum, and misses a node that dies later.

While searching for other ways in which the command fails, one more was found: a declared node that had returned still counted
against the tolerance, so the next printed command was refused. A declaration now withdraws those of running nodes.

**Cost.** Until the epoch ends, one server's cut link can remove a member.

**Tests.** `LostHostScenarioTest.recoversIfHostOfShrunkenLayoutGroupAlsoRanOtherMembers` and
`acceptsDeclarationAfterEarlierDeclaredNodeHasReturned`.
