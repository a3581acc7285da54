# history-table-scan-renews-one-shard, replay-table-scan-reader-loss

**Found by** two independent testers (models), of client histories and of replay.

**Symptom.** A table scan with a slow handler ended with `SNAPSHOT_TOO_OLD`: at 17 s per page on four shards, and after the loss of the reader that had served its pages.

**Cause.** Only the reader that served a page renewed the snapshot.

**Fix.** The gateway forwards the renewal to all readers, at most every 100 ms (`SnapshotRenewer`). That alone leaves a gap: while the handler works through the last pages of
other shards, the client requested nothing. A cursor therefore no longer waits for the delivery of its own page, and every finished page causes a request while any remain.

**Cost.** One small message per reader and 100 ms from each gateway with a scan. All readers keep the old versions that the scan needs, within their memory limits.

**Test.** `TableScanScenarioTest`.
