# procedures-wait-for-dead-nodes

**Found by** an independent tester (a model), who followed the manual. **Fixed.**

**How it showed.** The replacement of a dead host began with "Add a node", whose `status --wait` timed out, because the dead node was still in the cluster file. `drain` waited while any other node was down.

**Cause.** The manual said that a dead node needs no `drain`, although `drain` is the command that waits until the remaining nodes are fully replicated. And `drain` required every remaining node, because a spare that is down would leave a group smaller.

**Fix.** The procedure omits `status --wait` and drains the dead node. `drain` requires only the nodes that share a role with a drained one, since no other can take over, and its message says what to do about those.

Ignoring every down node that the cluster file could do without was rejected: the old reader of a shard could then be drained before its replacement has started.

**Tests.** `RedundancyTest.waitsOnlyForDownNodeThatCanTakeOverDrainedRole`. `OnlineOperationsTest.replacesDeadHostWhileGatewayIsDown` runs the procedure.
