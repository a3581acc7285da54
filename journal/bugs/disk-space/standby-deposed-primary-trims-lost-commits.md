# standby-deposed-primary-trims-lost-commits

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** With one disk above 75%, a deposed primary trimmed 707 of 820 commits that no other cluster had, before `export-lost` could read them.

**Cause.** `LogTrimmer` had two paths that raised the trim offset. Only the delayed one asked whether the cluster is a former primary.

**Fix.** There is one path, and a former primary takes it at no disk usage ([decision](../../decisions/order-of-holders.md)). After a switchover that ends once the successor has been seen as the primary, or full disks could never take its first entry.

**Test.** `StandbyHoldScenarioTest.keepsLostCommitsOnFullDisksOfDeposedPrimary`.

**Cost.** A deposed primary frees no space. It takes no commits either.
