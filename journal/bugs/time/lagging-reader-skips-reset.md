# lagging-reader-skips-reset

**Found by** an independent tester (a model), by reading.

**Symptom.** A reader that had not yet applied a jump of log time answered `reset-time` with "Nothing changed".

**Cause.** It compared the clocks with its own log time, without a barrier.

**Fix.** It first applies the log through a read barrier, or fails after 3 s, so that the command asks another reader.

**Test.** `ResetTimeScenarioTest.resetsAtReaderThatHasNotAppliedTheJump`.
