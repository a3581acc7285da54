# unresolvable-outcomes

**Open. Found in** the project's own records ([old snapshots](old-snapshots.md)).

**Symptom.** After 2.5 million commit attempts in new slots, `resolveOutcome` answers that the cluster has forgotten the outcome. The answer is never wrong.

**Cause.** `ClientTable` evicts by row count, however young a row is. Every id from `createTransactionId` takes a row.

The report also says that a lost HTTP connection leaves no id. A caller can now [fetch the id first](../docs/http-api.md#lost-responses).

**Fix.** None was tried. Retention by time changes replay, so it needs a version of the log, and with bounded memory it must refuse commits while the table is full.

**Tests.** `OutcomeRetentionScenarioTest.resolvesOutcomeAfterManyCommitsInNewSlots`, expected to fail: a table of 60 rows forgets an outcome within 0.3 s.
`resolvesOutcomeAfterManyCommitsInOneSlot` is its control.
