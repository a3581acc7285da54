# history-slow-clock-forgets-lifetime-key

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one storage clock an hour slow and another storage node down, an immediate repeat was "forgotten".

**Cause.** The limit of repeats counted from the barrier's `passed`, which was the slow clock. Replay compares it with log time.

**Fix.** It counts from the later of `passed` and the snapshot's log time. A key's lifetime counts from log time at the earliest, so no record expires before that limit.

**Limit.** If an operator resets log time between a call's first read and its commit, the limit is too late. That needs more than F wrong clocks.

**Cost.** None.

**Tests.** `RepeatTest.limitsRepeatsFromLogTimeIfBarrierHasSlowClock`.
