# restore-stops-at-stored-quota

**Found by** an independent tester (a model), on real processes, as a regression of the fix of [operator-restarted-gateway-ignores-quota-and-drop](operator-restarted-gateway-ignores-quota-and-drop.md).

**How it showed.** Without TLS, the log's disks were lost while a gateway kept its directory. `restore` then failed at a table that had been full, or in a drop, on the lost log.

**Cause.** The settings stay unknown during a restore, so the gateway kept applying the stored ones.

**Fix.** A gateway applies no table quota while its last poll showed a restore. The readers' fence refuses all other writes then.
Comparing the file's log id would have missed a gateway that keeps running and has the former quotas in memory.

**Tests.** `AwaitedRestoreTest.ignoresQuotasAndDropsThatGatewayHasStoredForLostLog`, and the reproduction.
