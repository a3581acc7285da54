# operator-failed-checkpoint-trims-later

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** `checkpoint` exited with 1 when its only reader died. The restarted reader replayed the request, and trimmed a booking that the standby lacked.

**Cause.** The command took the failure of all its requests for the absence of an effect.

**Fix.** It exits with 3. So do the three other cases that the tester found by reading: a `checkpoint` that reaches no layout server after its trim, an `export-lost` whose deposition is pending, and a `declare-lost` that one server refuses and another accepts.

**Test.** `InterruptedOperationsTest.reportsUnknownOutcomeOfCheckpointWhoseReaderFails`. The other three have none.
