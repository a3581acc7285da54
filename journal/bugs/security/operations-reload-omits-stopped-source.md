# operations-reload-omits-stopped-source

**Found by** an independent tester (a model) of operations.

**How it showed.** After an interrupted `drain`, the stopped former replica held the only copy of entries, and `reload` omitted it.

**Cause.** The guard applied only to running nodes, although the manual stops the node first. It also covered only the nodes in the
answering layout server's file.

**Fix.** A stopped node that may hold entries can be omitted only once each stripe has F+1 repaired members. That also holds if the layout server has never heard
the node. Every member of the layout is protected. A node that is dead for good needs no option: the repair ends without it, or else the cluster does need it.

**Cost.** During a repair or an outage, a dead node's table must stay in the file.

**Test.** `ReloadTest`.
