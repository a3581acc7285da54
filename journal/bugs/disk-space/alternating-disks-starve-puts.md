# alternating-disks-starve-puts

**Found by** an independent tester (a model) of the gateways. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** The disks were full for 1 s and then free for 3 or 4 s, six times, while about 10 records expired each second. 1 to 3% of puts committed, and none did for 16 to 34 s.
On `2405f8d8`, 82% committed, and without expiring records 85%.

**Cause.** Each refused sweep makes gateways refuse puts for up to 5 s, also those without reads, which cannot depend on an overdue record. A successful sweep does not end that period, so the periods overlap.

**Regression** of `6899c722`, which fixed [overdue-hold-sold-after-disks-recover](../time/overdue-hold-sold-after-disks-recover.md). It stays, because the old bug was worse: purchases committed on expired holds.

**Tests.** In `ExpiryAfterFullDisksScenarioTest`, `acceptsPutsBetweenFullPeriodsWhileRecordsExpire` is expected to fail. `acceptsPutsBetweenFullPeriodsWithoutExpiries` is its control.

**Ended by** log time: a gateway's tick expires all due records, and no read or commit waits for a reader's delete. See [the decision](../../decisions/log-time-in-gateways.md).
