# replay-conditional-false-conflict

**Found by** an independent tester (a model) of replay, as a gap in [core-false-conflict-after-abort](core-false-conflict-after-abort.md).

**Symptom.** Beside many transactions that write a key and abort, `commitConditionally` with a `MaxAttemptCount` failed with `CONFLICT` on that key, which no commit
had written: 147 of 6,878 calls. The call had no effect. Version 0.2.0 has it too.

**Cause.** After six refusals by the sequencer's filter, the gateway returned the filter's conflict, and the client took it for final. Only a function's last attempt was verified.

**Fix.** The gateway passes that last refusal to `ConflictVerifier`: a reader confirms the conflict, or else replay decides the record.
Marking the call as a last attempt would be wrong: a real conflict would then lack the failed preconditions.

**Cost.** A barrier and a validation after the seventh refusal in a row.

**Test.** `FalseConflictScenarioTest.commitsConditionallyBesideManyAbortedWrites` holds each comparison's reply until a further write has aborted. Four scenarios with free-running
writers did not show the bug. Nor did writers that had all read at the start: with the simulator's small tables, a refresh probably found their conflicts before the filter recorded their writes.
