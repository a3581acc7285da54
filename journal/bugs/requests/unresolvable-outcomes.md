# unresolvable-outcomes

**Open. Found in** the project's own records ([old snapshots](../../decisions/old-snapshots.md)).

**Symptom.** After 2.5 million commit attempts in new slots, `resolveOutcome` answers that the cluster has forgotten the outcome. The answer is never wrong.

**Cause.** `ClientTable` evicts by row count, however young a row is. Every id from `createTransactionId` takes a row.

The report also says that a lost HTTP connection leaves no id. A caller can now [fetch the id first](../../../docs/http-api.md#lost-responses).

**Fix.** None was tried. Retention by time changes replay, so it needs a version of the log, and with bounded memory it must refuse commits while the table is full.
Any client that creates ids could then stop all commits, which is worse than an honest "unknown". Searching the untrimmed log instead would be a feature, and would end at the trim.
No table avoids that choice: it has bounded memory, any number of ids can follow, and each outcome takes at least one bit.
So this stays a [stated limit](../../../docs/guarantees.md#limits-of-the-promises) of the promise that an unknown outcome can be resolved.

**Tests.** `OutcomeRetentionScenarioTest.resolvesOutcomeAfterManyCommitsInNewSlots`, expected to fail: a table of 60 rows forgets an outcome within 0.3 s.
`resolvesOutcomeAfterManyCommitsInOneSlot` is its control.
