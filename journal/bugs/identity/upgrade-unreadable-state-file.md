# upgrade-unreadable-state-file

**Partly open. Found by** an independent tester (a model) of the upgrade.

**How it showed.** At the first start after an upgrade, one node could not read its state file. It restarted over and over without a heartbeat, and the cluster waited for it. Nothing was lost.

**Cause.** Without an `owner` file, the state files are read to find the directory's log, before the roles and [their repair](../storage/two-unreadable-state-files.md) start.

**Fix.** The node keeps running and learns the layout from the others. No rule of the admission became weaker.

- An unreadable `storage.state` is kept, and the directory joins only with a proof from its other files, such as an equal entry. That proof would also hold if the file were readable. The usual repair follows.
- An unreadable `layout` is all that a layout node has, so no proof exists. The usual repair deletes it *before* the admission, and the node restarts with what is left.
- If the error ends first, the node restarts too, and uses the file.

**Rejected.** Treating the file as missing: if the error ends after the admission, a former log's trim offset or layout spreads (`rule15_unreadable_state_is_missing`, `rule15_unreadable_layout_kept`).
Deleting `storage.state` before the admission: after a transient error, that would remove the only proof of a replica without useful entries.

**Found on the way.** A directory without a state file [counted as empty](former-disk-unreadable-at-admission.md) while its entries were unreadable.

**What remains.** A replica whose last 16 entries hold no commit has no proof, unless it is a layout server too. A former log's disk can have the same entries. The cluster waits for it until it is stopped and declared lost, and `status` names it.

**Tests.** `UpgradeScenarioTest.servesDespiteUnreadableStateFileAtFirstStart` and `UnreadableUpgradeScenarioTest`, in which `servesDespiteUnreadableStateOfReplicaWithoutRecords` is expected to fail.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which names the unreadable file, so that the operator can delete it. See [the decision](../../decisions/offline-adoption.md).
