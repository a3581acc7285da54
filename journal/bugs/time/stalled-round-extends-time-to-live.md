# stalled-round-extends-time-to-live

**Found by** an independent tester (a model), by reading.

**Symptom.** After a round had stalled for 2.5 s, a time to live counted from 2.5 s in the future, which is beyond the margin of `reset-time --expire-within`.

**Cause.** A stamp extended `upper` by the time since the round was requested, although the reading was taken at its end.

**Fix.** `ReadingWindow` extends the last fast round's bound instead, unless the slow round exceeds it.

**What failed.** Without any extension, two tests of `JointSuspensionScenarioTest` lost a slow round's duration from their time to live.

**Test.** `BarrierTimeTest.extendsUpperBoundOfStalledRoundOnlyToTrueTime`.
