# drained-node-rejoins

**Open. Found in** the project's own records.

**Symptom.** After `drain` has returned, the node restarts, or all layout servers do. At the next failure the node becomes a member again, even if a spare is free.
An operator who then discards its disk removes a copy.

**Cause.** `CandidateSelector.drainedMembers` is in each layout server's memory, and names an incarnation.

**Fix.** None was tried. The drained node ids must be part of the decided layout, which changes its stored format. A restart is also the only way to undo a drain today,
so the fix needs another one.

**Tests.** In `SuccessiveFaultsScenarioTest`, `prefersSpareToDrainedNodeThatHasRestarted` and `prefersSpareToDrainedNodeAfterLayoutServersHaveRestarted` are expected to fail.
`prefersSpareToDrainedNode` is their control.
