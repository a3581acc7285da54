# operator-healthy-with-cut-link

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one cut link that commits did not need, `status` was `healthy`. `restart` then stopped the node that bridged the cut,
and no commit succeeded until it returned. Version 0.2.0 has it too.

**Cause.** Links were tested only during a stall. Both ends know of a cut between two layout servers, but the tools take the status of the server that hears the most nodes.

**Fix.** Each layout server has all links between roles tested once a second. `status` names a link whose nodes are up and that has answered nothing for 2.5 s.
A late answer counts, so a busy link is not cut. `restart`, `drain` and `status --wait` wait for such a link, unless one of its nodes is being drained.

**Cost.** Up to 2F+1 echoes a second on each link, and connections to spares. A link that is cut less than 5 s before a stop, or during it, still stops commits.

**Tests.** `HealthScenarioTest.reportsCutLinkThatOneMoreFailureTurnsIntoOutage`, `namesOnlyTheUnusedLinkThatIsCut` and the two controls beside it, and `RedundancyTest`.
