# requests-restarted-replica-hides-commit

**Found by** an independent tester (a model), on real processes.

**Symptom.** While a call ran, another committed with its key, the key expired, one reader restarted, and a third call left a fence. 4 to 7 of 24 such calls got `ALREADY_REFUSED`.

**Cause.** The restarted reader ignored `changedSince` below its horizon, and answered at the fence. The read that should have detected this went to the other replica.

**Fix.** The search uses an exact selector, whose `changedSince` a reader serves or refuses. The gateway then asks the other replica, and the second read is gone. [forgotten-within-lifetime](forgotten-within-lifetime.md) has the rest, and the cost.

**Test.** `RunningCallScenarioTest.returnsCommitBehindFenceAfterRestartOfOneReplica`.
