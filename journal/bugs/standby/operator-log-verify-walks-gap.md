# `log verify` never ended in a log that ends in a gap

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Between a forced failover and the next commit, the command gave no result.

**Cause.** A reader's reply skips a gap only on the way to a later offset. Without one, each page held a single offset of the gap.

**Fix.** A page that ends in a gap of the layout is followed by the gap's end. It costs nothing.

**Test.** `StandbyTest.restoreKeepsRefusingPositionThatFailoverHasLost` runs the command in that state.
