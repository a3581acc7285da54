# slow-optimistic-attempt-runs-twice

**Found by** an independent tester (a model) of the clients.

**Symptom.** Without any fault, a function of 5.5 s ran twice and ended with `TIMEOUT`. Its untracked scan had returned a hold that expired 3 s after the snapshot.

**Cause.** The fix of [optimistic-commit-on-untracked-overdue-hold](../time/optimistic-commit-on-untracked-overdue-hold.md) retried after any reply that the gateway had marked, and compared no times.

**Fix.** Before the first barrier, only a record that was overdue at the attempt's snapshot causes a retry. As for a barrier, the time is the snapshot's arrival:
the time at which a slow first read was sent would miss records that were overdue at the snapshot.

**Cost.** None.

**Test.** `ReaderCatchUpScenarioTest.commitsFirstOptimisticAttemptIfHoldExpiresAfterItsSnapshot`.
