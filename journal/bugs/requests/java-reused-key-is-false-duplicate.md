# java-reused-key-is-false-duplicate

**Found by** an independent tester (a model) of the clients. It is a regression of the fix of [java-other-client-forgets-unknown-commit](java-other-client-forgets-unknown-commit.md), and was never released.

**Symptom.** Clients X and Y shared a thread, and the key's lifetime was 3 s. X's commit applied and ended as unknown, and Y's repeat got `DUPLICATE`. 9 s later X used the key for a new request, which got `DUPLICATE` and never applied.

**Cause.** A commit had one report time, which a running repeat sets to its deadline. An answer used to remove the commit. Now it stayed for X, with Y's deadline.

**Fix.** `UnknownCommit` has a report time for each waiting session, and an answer removes the session with its time. A repeat decides at its start which commits are of an earlier use of the key.

Setting the one time at each answer was rejected: Y's answer would still have extended X's window by up to a lifetime.

**Test.** `SharedThreadRepeatScenarioTest.reusesKeyOneLifetimeAfterOwnReportDespiteRepeatsOfOtherClient`.
