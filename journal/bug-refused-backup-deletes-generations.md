# refused-backup-deletes-generations and restored-legacy-cluster-joins-series

**Found by** an independent tester (a model) of the operator's tools, in two of two runs. **Open.**

**How they showed.** Another cluster's `backup --continuous --retention 0` deleted the older generation of a series, and only then exited with "another log". The default retention deleted nothing.
A cluster that 0.2.0 had restored under its source's `cluster_id` was not refused at all after the upgrade, so its retention deleted the source's generations.

**Causes.** `Session.followLog` deletes before it checks the log, so that a full disk is freed before the first write. In the second case, both logs have the id of 0.2.0, and the backup's last offset is trimmed, so nothing is compared.

**Why the obvious fix is not in.** The checks write nothing, so they could come first. But `appliesRetentionBeforeFirstWrite` stands in for a full disk by stopping the cluster, and
`keepsPredecessorOfTruncatedGeneration` reaches the retention through a refused log. Both need strict replacements first.
For the second case, the tester proposed to refuse if a backup of 0.2.0 with commits ends below `MIN_RESTORED_POSITION` and the log is above it. That is untried.

**Test.** `BackupSeriesTest.deletesNoGenerationOfOtherCluster` is expected to fail. The second case has none.
