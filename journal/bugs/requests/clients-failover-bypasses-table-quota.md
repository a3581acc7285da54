# clients-failover-bypasses-table-quota

**Found by** an independent tester (a model), on real processes.

**Symptom.** While its gateway was paused, a Java client committed 50 puts into a table that was over its quota. A table that was being dropped had the same gap.

**Cause.** The quota passed every resubmission, because only the log may answer one.

**Fix.** It refuses them too. The client then sends the record's cancellation, and returns an earlier copy's verdict or `QUOTA_EXCEEDED`.

**Cost.** A client of 0.4.0 resends such a commit until its timeout, and reports an unknown outcome. The limits of disks and memory still pass resubmissions.

**Tests.** `CommitTest.cancelsResubmissionThatQuotaRefuses` and `QuotaTest.refusesOnlyPutsIntoFullTables`.
