# drained-node-rejoins

**Found in** the project's own records.

**Symptom.** After `drain` has returned, the node restarts, or all layout servers do. At the next failure the node becomes a member again, even if a spare is free.
An operator who then discards its disk removes a copy.

**Cause.** A drain was only in each layout server's memory, and named an incarnation. The node was then even preferred, because it had held the stripe.

**Fix.** The node and the layout servers tell each other of the drain in their heartbeats and replies (`DrainedNodes`), so restarted layout servers learn it again.
The node's own restart remains the documented way to undo a drain, but it is then the last choice among the spares. Storing drains in the layout would
have changed its format, needed an epoch change to drain a spare, and needed a new command to undo one.

**Limit.** If the node and all layout servers stop together, it is an ordinary spare again. `reload` still refuses to omit it while it is a member.
The manual promises to keep a drained node out only until it restarts, and its rejoining removes no member. Remembering more needs a stored drain and a command that undoes it, which is a feature.

**Tests.** In `SuccessiveFaultsScenarioTest`, `prefersSpareToDrainedNodeThatHasRestarted`, `prefersSpareToDrainedNodeAfterLayoutServersHaveRestarted`
and `usesDrainedNodeWithoutOtherSpareOnlyAfterItsRestart`. `prefersSpareToDrainedNodeThatHasRestartedWithAllLayoutServers` is expected to fail.
