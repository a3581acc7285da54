# standby-hold-ends-before-first-lease

**Found by** an independent tester (a model), by reading, and reproduced in the simulator. **Fixed.**

**Symptom.** A cluster whose readers had run for 24 hours without a standby's lease, as every standby does, kept nothing for its new standby until the first lease. If the link failed before that, a failover's lost commits could not be exported.

**Cause.** `StandbyHold` counted its 24 hours from the reader's start. Also, the first commit after an outage of a day made all uncopied commits a day old in log time.

**Fix.** The period starts when the cluster becomes a primary with this standby. Log time releases commits only after the standby has been absent for 12 hours on the reader's monotonic clock.

**Test.** `StandbyHoldScenarioTest.keepsUncopiedCommitsAfterPromotionOfLongRunningStandby`.

**Cost.** After a restart of all readers, the log for an absent standby stays for at least 12 more hours, within half of the disks.
