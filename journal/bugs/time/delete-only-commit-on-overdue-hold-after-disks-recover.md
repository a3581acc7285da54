# delete-only-commit-on-overdue-hold-after-disks-recover

**Found by** an independent tester (a model) of the gateways. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** 40 holds expired while the disks were full. Each purchase had a condition on its hold's version, a delete of another record and an idempotency key.
When space returned, 32 to 40 of them committed, 7 s after the expiry time, if they were retried every 0 to 30 ms. With retries every 0 to 200 ms, up to 5 did.

**Cause.** Readers suspend their overdue checks for 2 s after a refused sweep. `Gateway.checkCapacity` and `OverdueGuard.isCheckSuspended` let a commit with only deletes pass in that time, even if it has reads or conditions.
So `6899c722`, the fix of [overdue-hold-sold-after-disks-recover](overdue-hold-sold-after-disks-recover.md), is incomplete. The code before it failed too.

**Remedy.** A purchase that also puts a record is refused or waits.

**Tests.** In `ExpiryAfterFullDisksScenarioTest`, `commitsNoDeleteThatDependsOnOverdueHold` is expected to fail. It reads the hold instead of sending a condition. `commitsNoDeleteThatDependsOnOverdueHoldWithoutFullDisks` is its control.

**Ended by** log time: replay aborts a commit whose reads have expired. See [the decision](../../decisions/log-time-in-gateways.md).
