# second-legacy-restore-joins-series

**Found by** an independent tester (a model) of the operator's tools, in two of two runs. **Open.**

**How it showed.** The source was itself restored by 0.2.0, and 0.2.0 restored its series while its backup still ran. After the upgrade, the target, with the same `cluster_id`, was admitted to that series, and its retention deleted the source's generation.

**Cause.** Both logs have the id of 0.2.0, and `LogEnd.mayBeLegacyRestoreAfter` detects only a restore after the backup's end.

**No fix was attempted,** because it was found just before the release. It is what the fix of [restored-legacy-cluster-joins-series](restored-legacy-cluster-joins-series.md) leaves.
Offsets alone do not distinguish such a restore from growth, so a lower threshold would widen [own-backup-refused-after-legacy-restore](own-backup-refused-after-legacy-restore.md).

**Test.** `LogEndTest.detectsLegacyRestoreBeforeEndOfBackup` is expected to fail.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which gives old directories a log id offline and replaces their distributed admission. See [the decision](../../decisions/offline-adoption.md).
