# client-partial-deletion-resolved-committed

**Found by** an independent tester (a model) of the clients.

**Symptom.** `client.deleteRange` lost the reply to its first page and threw `OutcomeUnknownException`. `resolveOutcome` said "committed", and 3,952 of 6,000 records remained.

**Cause.** A failure was wrapped in `PartialDeletionException` only after a page was known to have committed, so the id of one page stood for the whole call.

**Fix.** An unknown outcome is passed on only if its transaction is the whole deletion.

**Tests.** `DeletionTest.reportsUnknownOutcomeOnlyIfItIsThatOfWholeDeletion`. The simulator's `Deleter` checks that nothing remains after such an outcome is resolved as committed.
