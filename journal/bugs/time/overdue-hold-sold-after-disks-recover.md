# overdue-hold-sold-after-disks-recover

**Found by** an independent tester (a model) of the core, in a random history.

**How it showed.** 40 holds expired while full disks refused deletes. When space returned 13 s later, 5 to 24 purchases that retried `DISK_FULL` committed on their expired holds.

**Cause.** A reader suspends its overdue checks for 2 s after a delete got `DISK_FULL`, so that reads continue. Gateways admitted puts as soon as the disks had space, so purchases raced the next sweep.

**Fix.** `ReaderProgress.hasSuspendedOverdueChecks` is true during the suspension and for 1 s more, while `OverdueGuard` takes its snapshots for recent. For 1.5 s after such a report, a gateway refuses what full disks refuse. So a dead reader prolongs nothing.
Resubmissions and commits that were already admitted had the same race, and must not be refused. If they have reads and not only deletes, they wait in `OverdueGuard` for as long, and then take the usual check.
The last report of a failed reader no longer counts as proof that nothing is overdue, if it is of a suspension. That condition has no test of its own. Nothing changes unless a sweep has been refused with `DISK_FULL`.

**Not tried.** The tester proposed to check each commit with puts in that time, instead of refusing it. That would refuse less, but change the reports on which table scans wait.

**Cost.** Puts resume up to 5 s later (4.8 s in the tester's script), and a waiting commit can time out with an unknown outcome in that time. One byte per report in wire format 3.
If the disks fill again within that time, [the refusals continue](../disk-space/alternating-disks-starve-puts.md).

**Test.** `ExpiryAfterFullDisksScenarioTest`, and `overdue_disk_model.pml` with three mutants. The tester's script sold 0 of 40 holds in three runs.

**What remains.** Each case has an expected failure in that class, except for the reservation. None was tried on the real system. No fix was attempted, for lack of time to test a change of ordinary commits.

- The gateway must have a report of the suspension. One that is cut off from all such readers, or has not polled one since the first refusal, commits a purchase whose snapshot is under 1 s old.
  The model's first version failed for this reason, and the check `overdue-disk-all-reports-lost` expects that violation.
- Reads return overdue records for up to 2 s after space has returned. An attempt that makes such a read untracked or under a reservation, and commits after the refusals have ended, is not checked.

A tester later showed on the real system that [a purchase with only deletes](delete-only-commit-on-overdue-hold-after-disks-recover.md) is not covered either.

**Ended by** log time: replay aborts a commit whose reads have expired. See [the decision](../../decisions/log-time-in-gateways.md).
