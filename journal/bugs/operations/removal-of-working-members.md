# operations-drain-shrinks-group, log-sequential-clean-stop-shrinks-groups, operator-restart-copies-to-spare

**Found by** independent testers (models) of operations, the log and the operator's tools.

**How it showed.** `drain` removed a replica that no spare could replace. Stopping the hosts one after another stored groups of F+1. A restart
that took a moment to open its disk copied the stripe to a spare.

**Cause.** A plan needed only F+1 members per group. Any waiting operator overrode the 15 s of a restarting member, and the new incarnation's first heartbeat ended them.

**Fix.** A drained member stays until a spare replaces it, and a drain that would shrink a group is refused. No optional change starts unless each group keeps F+1
members that are not stopping. A member counts as restarting until its successor's disk is ready, and drains and restores wait for it.

**Cost.** A sequencer that stops after F members of a group exits at its deadline, without a hand-over. The hand-over of a separate sequencer node still drops a member that is down at that moment.

**Tests.** `AdminHandlerTest.refusesDrainThatWouldShrinkGroup` and `keepsDrainedMemberIfItsReplacementFails`;
`MembershipScenarioTest.keepsGroupsWhenAllNodesStopOneAfterAnother` and `keepsMemberThatOpensItsDiskSlowlyAfterRestart`.
`avoidsDrainedNodeUntilItRestarts` had expected the shrunken stripe.
