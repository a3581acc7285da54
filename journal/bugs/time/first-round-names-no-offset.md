# first-round-names-no-offset

**Found by** an independent tester (a model), by reading.

**Symptom.** Once log time had been reset, a gateway's first commits with a time to live were aborted after each of its starts.

**Cause.** A stamp names an offset that was released before its round, and a first round knows none. So replay took the stamp for one from before the reset.

**Fix.** `BarrierClock` repeats that round, which costs one round trip at a gateway's start.

**Test.** `ResetTimeScenarioTest.abortsNoFirstHoldOfGatewayThatStartsAfterReset`.
