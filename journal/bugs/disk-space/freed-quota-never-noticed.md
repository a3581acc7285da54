# freed-quota-never-noticed

**Found by** an independent tester (a model) of the core. It was in no release.

**How it showed.** Replicas had reached their Btrfs quota, and the operator raised it. Every put still failed with `DISK_FULL` for as long as one record per second was deleted or expired.

**Cause.** A known quota was tried again only after 5 s without a write, because a trial could fail a concurrent one. But a full disk accepts deletes.

**Fix.** A write [now outlasts a trial](core-disk-quota-stops-cluster.md#a-write-that-meets-a-trial), so a replica that has been full tries every 5 s, whatever it writes.

**Cost.** While a replica is full, each trial takes the rest of its quota for a moment. That can fail the write of another program under the same quota.

**Test.** `QuotaProbeTest.findsRaisedQuotaWhileFullDiskStoresDeletes`.
