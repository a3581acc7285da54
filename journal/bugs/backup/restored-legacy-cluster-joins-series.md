# restored-legacy-cluster-joins-series

**Found by** an independent tester (a model) of the operator's tools, in two of two runs.

**How it showed.** A cluster that 0.2.0 had restored under its source's `cluster_id` was not refused in the source's series after the upgrade, so its retention deleted the source's generations.

**Cause.** Both logs have the id of 0.2.0, and the backup's last offset is trimmed, so nothing was compared.

**Fix.** A restore starts its log at an offset that follows the calendar. If the last entry is trimmed, `LogEnd.mayBeLegacyRestoreAfter` refuses a log of 0.2.0 that has passed the offset of a restore after the backup's end.
The tester proposed only the comparison with `MIN_RESTORED_POSITION`, which misses a source that was itself restored.

**Cost.** The right log is refused, and needs a new directory, if 0.2.0 restored it and it then grew without its backup by 128 entries for each millisecond between the restore and the backup's end.
Two logs of 0.2.0 still pass if neither was restored, or both were before the backup's end. That is part of `log-identity`.

**Tests.** `LegacySeriesTest` and `LogEndTest`.
