# operator-declare-lost-removed-member

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a power loss the cluster file replaced the dead node. `status` printed `declare-lost` for it, and the command
answered that the node is not configured.

**Cause.** The command and the layout servers checked the cluster file, but a recovery waits for the members of the layout.

**Fix.** Both accept any member of the layout. `status` says that the node must return to the file if it is to start again.

The opposite mistake was a suspicion, and reading confirmed it: for a node that is no member, the command printed "Epoch N runs without
them" during an outage. It now fails and names the awaited nodes, and otherwise succeeds only once the cluster is available.

**Cost.** Repeating the finished command for a node that the file has dropped fails, because that cannot be told from a typing error.

**Test.** `LostHostTest.declaresMembersLostThatClusterFileHasReplaced`.
