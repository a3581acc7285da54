# core-false-conflict-after-abort, core-transaction-conflicts-with-itself

**Found by** two independent testers (models) of the core.

**Symptom.** A single attempt failed with `CONFLICT` on a key that no commit had written: after another record that wrote the key had aborted, or after a pause of
the sequencer of 300 ms, against its own write.

**Cause.** The sequencer's filter records the writes of every record that it passes, and never learns a verdict. Such a record can still abort, on a write of a counter
transaction or of an earlier epoch, be a duplicate, or never be written, as after a `GrantRequest` that timed out. The filter's refusal was the final answer all the same.

**Fix.** When the filter refuses a last attempt for a conflict, the gateway has a reader validate its reads (`ConflictVerifier`). A confirmed conflict is the answer.
Otherwise the gateway appends the record as a resubmission, and replay decides. That covers every cause of a wrong prediction. An earlier attempt is only repeated.

Options that were rejected by reasoning, without a measurement:

- Passing every last attempt puts all doomed records of `beginTransaction` into the log.
- Recording the writes of a record that conflicts with an uncertain write as uncertain too never ends on a hot key, since each such record makes the next one uncertain.
  It also misses offsets that become holes later.
- Marking a repeated `GrantRequest` as a resubmission fixes one cause, and keeps a long transaction from its refresh.

**Cost.** The `CONFLICT` of a last attempt takes a read barrier and a validation longer. If the conflicting write is not yet released then, the record enters the log.

**Test.** `FalseConflictScenarioTest`.
