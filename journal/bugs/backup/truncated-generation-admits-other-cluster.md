# truncated-generation-admits-other-cluster

**Found by** an independent tester (a model) of the operator's tools. It is a regression of the fix of `backup-continues-truncated-generation`.

**Symptom.** If the last generation had a short file, the continuous backup of another cluster joined the series, and its retention deleted the first cluster's generations. Both logs were created by 0.2.0, so they had one `logId`.

**Cause.** Only a writer that continued a generation compared the `clusterId` and the fingerprint of the last entry. A new generation after a damaged manifest or a trim skipped them too.

**Fix.** `LogEnd.checkLog` compares the `clusterId`. Before a connection starts with a new generation, `BackupWriter.checkLastEntry` compares the fingerprint of the newest intact manifest.

**Limit.** If the log has trimmed that entry, two logs of 0.2.0 with one `clusterId` are not told apart, as with an intact generation (`log-identity`).

**Cost.** One more connection and read before such a generation.

**Tests.** `refusesOtherClusterIdAfterTruncatedGeneration`, `refusesOtherLastEntryAfterTruncatedGeneration` and `refusesOtherLastEntryBeforeDamagedManifest` in `BackupSeriesTest`.
