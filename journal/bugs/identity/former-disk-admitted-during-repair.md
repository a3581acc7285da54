# former-disk-admitted-during-repair

**Found by** a developer (a model) who wrote `admission_model.pml`, and confirmed in the simulator. Version 0.2.0 admits any such disk.

**How it showed.** One replica had missed all entries, a second was replaced by a spare, and the cluster was stopped for the upgrade before any repair.
The third replica then started with a former cluster's disk. It was admitted, the others repaired from it, and reads returned all 20 former records.

**Cause.** The [admission](former-disk-with-empty-tail-replaces-commits.md) takes "no replica has this entry" for agreement, although absence proves nothing (rule 6). The other copy was on the former member, which is not asked.

**Fix.** On a node that is itself a replica, a directory that the layout does not name is a failed disk, so another node has each of its entries. It now keeps asking until a replica has the entry or has trimmed it.

**What remains.** The same disk on a spare. It has the evidence of a former member with the only copies that are left, which must be admitted (`admitsReplacedReplicaThatHasOnlyCopies`).

**Failed attempt.** The comparison asked every storage node instead of the replicas. The former disk then replaced no record, but `admitsReplacedReplicaThatHasOnlyCopies` failed:
with the other former member down, the only copies were never admitted, and no reader served. A node that awaits admission answers no reads, so two such spares would also wait for each other.
A timeout would bring the loss back whenever the other former member is late. A directory of 0.2.0 has no log id, so a complete fix needs a command with which the operator decides.

**Cost.** During such an upgrade, a replica with an old or foreign disk and the former member wait for each other, until the replica gets an empty directory.

**Tests.** `UpgradeDuringRepairScenarioTest`. `keepsRecordsIfReplacedReplicaStartsWithFormerDisk` and the search `admission-limit-unrepaired-replicas` are expected to fail.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which gives old directories a log id offline and replaces their distributed admission. See [the decision](../../decisions/offline-adoption.md).
