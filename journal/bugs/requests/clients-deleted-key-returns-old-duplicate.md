# clients-deleted-key-returns-old-duplicate

**Found by** an independent tester (a model), on real processes.

**Symptom.** A payment ended as unknown, and its client deleted the key. One lifetime later, a new payment with that key returned the old result and wrote nothing.

**Cause.** A deletion ended only histories with a known result. Java also compared that with the caller's bound, which by default is infinite.

**Fix.** Each history keeps the position through which the key was deleted. The next call resolves the unknown commits, and starts a new request unless one has applied above that position, or was sent later and is forgotten.

**Cost.** None.

**Tests.** `SharedThreadRepeatScenarioTest.commitsNewRequestLongAfterDeletionOfKeyWithUnknownOutcome`, its mutant, and the Python test of the same name.
