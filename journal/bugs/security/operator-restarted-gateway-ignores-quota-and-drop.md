# operator-restarted-gateway-ignores-quota-and-drop

**Found by** an independent tester (a model), on real processes, as a gap in the fix of [public-quota-ignored-while-readers-load](public-quota-ignored-while-readers-load.md).

**How it showed.** Without TLS, a gateway restarted while the shard of the settings had no reader. It then admitted 200 of 200 puts into a full table, and as many into one whose drop was unfinished.

**Cause.** Without TLS, a gateway serves before it knows the settings, and it started with none.

**Fix.** Such a gateway stores the settings in its `access` file, once there are any, and applies those until it has read the current ones. They may be outdated, so their refusals are `UNAVAILABLE`, which clients repeat.

Refusing all puts until then, as with TLS, would let one shard's outage stop the others in clusters without any quota.
With TLS the file still has only the grants: a command awaits it there, and a drop must work on full disks.

**What remains.** Without TLS, a gateway with an empty directory, or one that missed a change, applies it only once that shard has a reader.

**Tests.** `QuotaTest.keepsQuotaAcrossRestartOfGatewayDuringOutageWithoutTls`, and the reproduction. That sends 10 puts instead of 200, because each now waits for its timeout; it still shows the bug without the fix.
