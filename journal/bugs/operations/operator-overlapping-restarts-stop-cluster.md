# operator-overlapping-restarts-stop-cluster

**Found by** an independent tester (a model), on real processes. **Fixed** at cluster version 6.

**How it showed.** A suspended `restart` resumed beside its repeat. Each stopped one reader of the same shard, no commit succeeded for 7.5 s, and both exited with 0.

**Cause.** The command checked the redundancy, and a node obeyed every request. Both commands wait for the same event, so they act together however short the window is.

**Fix.** A command first asks the layout server with the lowest id for a permit, and names the incarnations from which it has planned the stop. The server refuses if one of them has ended, is stopping, or has a permit of the last 10 s. The command then plans again.

| Rejected option | Objection |
|---|---|
| A lock record in the log | A standby cannot commit, and `restart` is a remedy for some outages. |
| The command marks its node, and then asks all others | Two more messages per node, and both commands can yield. |

**What remains.** A command that is suspended in the microseconds between its last check of the permit's age and its request can still stop a node late.

**Tests.** `NodeIdentityScenarioTest`, and the reproduction in `checks`.
