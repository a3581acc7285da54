# old-gateway-deletion-hides-commit

**Found by** a developer (a model), with this version's Java client against real processes of 0.4.0. It was a gap of [forgotten-within-lifetime](forgotten-within-lifetime.md), and was never released.

**Symptom.** During a call, another call with its key committed, the key was deleted, and the reader restarted from a checkpoint. The call got `ALREADY_REFUSED`, although the request had applied. Without the restart it got the duplicate.

**Cause.** Without snapshots, the call takes the absence of a marker in the conflict table as proof that its key lost no outcome. A gateway of 0.4.0 writes no marker.

**Fix.** That proof needs `ValidateReply.coversRemovals`. An old gateway never sets it. A new one sets it only at cluster version 6, and for a call that began after the finalization that it has seen. Otherwise the call is "forgotten".

**Cost.** One byte in each such reply. Until `upgrade finalize`, a stopped call without snapshots is forgotten even if its key had no commit.

**What remains.** The layout does not say where version 6 began. So a gateway that restarts after the finalization still trusts the markers for a call that has run since before the last old gateway stopped.
A lagging reader of 0.4.0 that has just restarted can also [name its newest snapshot](forgotten-within-lifetime.md) as the key's next write. Neither was reproduced.

**Tests.** `forgetsStoppedCallThatBeganBeforeFinalization` and `refusesStoppedCallThatBeganAfterFinalization` in `RollingUpgradeScenarioTest`, the mutant `removal-check-trusts-earlier-version`, and `rule9_check_ignores_version` of `key_removal_model.pml`.
