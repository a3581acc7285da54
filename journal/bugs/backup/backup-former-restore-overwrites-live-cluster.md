# backup-former-restore-overwrites-live-cluster, backup-refused-restore-trims-live-log

**Found by** an independent tester (a model), the operator's tools.

- A restore was paused, or lost its terminal. The operator created the cluster anew, restored again and sold 100 seats. The first process went on, and
  made all of them free. Its error then advised deleting the data directories.
- A restore that failed because a client had written first had already advanced and trimmed the live log, which ended every change feed.

**Cause.** The fence said that some restore was running, but not which. A restore's records passed under any fence, or none. And the gap
came before the fence, so that the fence could hold the gap's end.

**Fix.** The fence comes first, with a small random value. After the gap, a second record lowers it to the gap's end. Each record of a restore
has bounds that admit only the value that its restore expects, so under another fence it gets `OUT_OF_BOUNDS`. Replay passes that second record,
which no earlier version wrote, so old logs keep their verdicts. The restore's administrative requests carry the id of the log in which it began.

Checking for an empty cluster once more before the gap would only have narrowed the second window.

**Cost.** A restore that fails while it creates the gap now leaves the cluster fenced, like any other interrupted one.

**Tests.** `RestoreFenceTest`, `RestoreScenarioTest.raisesOnlyItsOwnFenceAcrossTheGap`, and the mutants `MUTANT_RULE_12_GAP_BEFORE_FENCE` and
`MUTANT_RULE_12_RECORD_IGNORES_FENCE_VALUE`.
