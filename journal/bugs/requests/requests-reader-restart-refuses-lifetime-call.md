# requests-reader-restart-refuses-lifetime-call

**Found by** an independent tester (a model) of [the start of a call](../../decisions/start-of-a-call.md), on real processes. No release had it.

**Symptom.** A Python call with a lifetime key ended with `conflict` after a checkpoint and a restart of the readers. It had committed at its second attempt before.

**Cause.** A conditional commit compares its key since the call's start, which needs the readers' old versions.

**Fix.** If those are gone, it validates the key against the conflict table, as a function does, and continues from that position.

**Cost.** Two more round trips in such an attempt.

**Test.** `RunningCallScenarioTest.refusesLaterAttemptOfCallerOnlyAfterRefusal`, with a delay.
