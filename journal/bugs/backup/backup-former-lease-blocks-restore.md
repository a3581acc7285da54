# backup-former-lease-blocks-restore

**Found by** an independent tester (a model), the operator's tools, as a regression of [the leases' fix](backup-reader-restart-drops-lease.md). It was never released.
A supervisor kept restarting the lost cluster's continuous backup, which refused the new log each time. Every `restore` into that log timed out, behind its fence.

**Cause.** The backup takes its lease before it contacts a gateway, and the lease named no log. It held the trim for which the restore waits.

**Fix.** The lease's connections carry the manifest's log id, so the nodes of another log ignore it.

**Test.** `BackupSeriesTest.restoresBesideSupervisedBackupOfFormerLog`.
