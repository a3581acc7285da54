# upgrade-stale-layout-blocks-current-members

**Found by** an independent tester (a model) of the operator's tools. It was a regression of the fix for two former hosts ([log identity](log-identity.md)), and in no release.

**How it showed.** A node that had been declared lost under 0.2.0 started first at the upgrade, with its last layout of two servers. The other one did not return. The current
server's directory then stayed unused, and the `declare-lost` that `status` printed served 1 of 41 sales.

**Cause.** One server confirms a layout of two. A directory yielded to any known layout with which it shares no server's disk, and here the only shared one was lost.

**Fix.** It does not yield to an earlier layout of a shrunken group that has not run since the upgrade. `status` now advises keeping a directory that it replaces.

**Wrong guess** (disks-former-hosts-replace-shrunken-log, found by a tester of the disks). The first fix asked only whether that group had restarted. Two former hosts could then
replace the layout of an upgraded cluster that had shrunk and restarted. The evidence is now in the layout: the recovery of an upgrade leaves
[the end of an epoch](core-returning-node-hides-loss-after-trim.md), which 0.2.0 never stored.

**Rejected.** Yielding only to a layout that runs. Two former hosts that start together with the whole upgraded cluster, as after a power cut, would replace its layout again.

**Full groups.** The current servers also waited for f+1 stale servers of a full group that shared no disk with them. They now join if both layouts name one incarnation of a replica, which proves that they are of one log.
A shared sequencer does not, because its process can outlive a log (`rule15_shared_sequencer_admits` in `stored_layout_model.pml`).

**Limit.** If every replica had restarted between the two layouts, the current servers still wait. The layouts then share no random value, like those of two logs, and replicas keep the start records of only two epochs.
Admitting the later layout anyway lets two former hosts replace the current one (`ignoresTwoFormerLayoutServersBeforeFirstRecovery`). The stale ones cannot recover, because they wait for
those spares. Stop all nodes, and give the stale ones empty directories. Starting them last, as first advised, does not help: the current servers wait for their answers.
`admitsCurrentServersAfterStaleOnesThatShareNoReplica` is expected to fail, and `servesAfterStaleServersOfFullGroupAreEmptied` tests the remedy.

**Test.** `UpgradeScenarioTest.admitsCurrentServerAfterStaleOneOfShrunkenGroup`, `admitsCurrentServersAfterStaleOnesOfFullGroup` and `ignoresTwoFormerLayoutServersBesideRestartedShrunkenGroup`.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which gives old directories a log id offline and replaces their distributed admission. See [the decision](../../decisions/offline-adoption.md).
