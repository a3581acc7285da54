# refused-backup-deletes-generations

**Found by** an independent tester (a model) of the operator's tools, in two of two runs.

**How it showed.** Another cluster's `backup --continuous --retention 0` deleted the older generation of a series, and only then exited with "another log". The default retention deleted nothing.

**Cause.** `Session.followLog` deleted before it checked the log, so that a full disk was freed before the first write.

**Fix.** The checks write nothing, so they come first, also before the deletion of incomplete generations. That includes the last entry's fingerprint, which a continued generation's writer
compared only asynchronously, while the retention ran in a `finally` block.

**Cost.** One more log connection per start. A backup frees no space until its cluster answers.

**Tests.** `deletesNoGenerationOfOtherCluster` and `deletesNoGenerationOfLogWithOtherLastEntry` in `BackupSeriesTest`. Two others relied on the bug: `appliesRetentionBeforeFirstWrite` stopped the cluster,
and `keepsPredecessorOfTruncatedGeneration` used a refused log. Both now end the backup with a failing file operation after the retention, and assert that failure.
