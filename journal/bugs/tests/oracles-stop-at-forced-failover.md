# oracles-stop-at-forced-failover

**Found by** an independent reviewer (a model), in the diffs of the tests.

**Symptom.** After a forced failover, the simulator checked no verdict and no reply, and no random run forced one.

**Cause.** A pair shared one model of the state, which cannot follow two histories.

**Fix.** `HistoryOracles` keeps what a pair's oracles have observed. At the fork, each cluster gets new oracles that replay those observations, at their original times, up to the end of its own log.

**What remains.** The workload's oracle of calls still follows one history, so the random failovers use a simpler load.

**Test.** `ForcedFailoverFaultTest`, and every scenario with a failover.
