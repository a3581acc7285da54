# Repeats before and during a restore

**Reports.** repeat-before-restore-not-final, repeat-during-restore-not-applied, keyed-deletion-after-restore-not-applied and position-during-restore.
Found by an independent tester (a model) of the clients. [An earlier fix](outcome-during-restore.md) had covered only transaction ids.

| Symptom | Cause | Fix |
|---|---|---|
| In the empty cluster, a repeat on the same client denied a payment that the restore then brought back. | The client took an absent key for one that was never written, although the commit was of another log. | The outcome stays unknown until the log's positions show a restore. |
| During the restore, a repeat was refused with `INVALID_REQUEST`, which counts as final. | That reason needed no [fence](java-payment-repeat-not-held.md), and did not cancel a caller's id. | It needs both, and the fence waits for the end of the restore. The repeat is then a duplicate, or times out. |
| After it, a copy of a keyed HTTP deletion with its `logId` was "not applied". | The same. | The fence finds the key. Without the key, the outcome is forgotten. |
| A deletion through a position from within the restore omitted restored records. | Readers answer reads without keys behind the restore's fence, because the restore needs them. | `/v1/position` validates an empty read set instead, which they refuse. |

A new reason for the second case would have broken exhaustive `switch` statements, and `OVERLOADED` is promised never to reach a high priority.

**What remains.** Before the restore's fence, a caller without the first call's id cannot be protected: the cluster is the same as one that will never be restored. The manual says to keep such callers away, and
`FormerLogClientScenarioTest.deniesNoFormerCommitToRepeatOfOtherClient` is expected to fail.

**Cost.** During a restore, a call with a key fails only at its timeout. In a cluster that was created anew without a restore, the same client's repeat stays unknown while it is repeated within the key's lifetime.

**Tests.** `RepeatTest.trustsAbsentKeyOfOtherLogOnlyAfterRestore` and its Python counterpart; `answersRepeatOnlyAfterRestore` and `cancelsIdThatIsRefusedDuringRestore` in `RestoreScenarioTest`;
`HttpApiTest.answersDeletionOfOtherLogOnlyFromItsIdempotencyKey`; `RestoreFenceTest.returnsNoPositionOverHttpWithinRestore`.
Three scripts of `RepeatTest` that end a call with `INVALID_REQUEST` now answer its fence too.

**Ended by** `bootstrap --for-restore` for a repeat before the restore: such a cluster serves no client until then. See [the decision](../../decisions/restore-and-backup-markers.md).

**No fix is possible without that option.** Take a new, empty cluster and a call with an idempotency key that it has never seen. In one execution the cluster is a new store, and the call is a first one. In another, a restore follows, and the call is a repeat.
The cluster and the caller have the same state in both, because a key does not say when it was first sent. So any answer in the first is also given in the second, and waiting would stop every new store.
A `restore` that refused such a cluster would not take the answer back: the operator creates another one, and restores the payment there. The opposite default needs the same statement from the operator, and breaks every script that creates a cluster.
`deniesNoFormerCommitInLogThatAwaitsNoRestore` and the search `restore-limit-other-client` show the run.
