# clients-completed-future-still-commits

**Found by** an independent tester (a model), on real processes.

**Symptom.** After `orTimeout` had completed the future of a call without an idempotency key, the call started its first commit.

**Cause.** Only a keyed call checked its caller's future.

**Fix.** `Commit` asks its listener before every record. Functions, conditional commits, single attempts and each page of a deletion name the future that their caller holds.

**Cost.** None.

**Tests.** `AbandonedCallTest` and its mutant.
