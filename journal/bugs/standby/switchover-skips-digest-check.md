# A switchover could skip the comparison of the data

**Reports.** switchover-skips-digest-check. Found by an independent reviewer (a model), by reading.

**Symptom.** None was seen. With all readers of a shard loading or behind, `standby promote` would hand over without the check that the manual promises.

**Cause.** Missing digests counted as equal ones.

**Fix.** The command waits until both clusters have digests for one offset, and names the cluster that lacks them.

**Cost.** A switchover needs a serving reader of each shard in the primary too.

**Tests.** `RoleCommandScenarioTest.handsOverOnlyWithEqualDigestsOfBothClusters`.
