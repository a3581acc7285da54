# core-open-feed-continues-in-new-log

**Found by** an independent tester (a model) of the core, as a gap in [log identity](bug-log-identity.md). A cluster was created anew between two calls of
`readPage`. The feed went on at its old position, and its replica kept 20 records that no longer existed and lacked 20 that did.

**Cause.** The client adopted the new log, and the feed kept a bare position.

**Fix.** A page names its log, and a feed fails with `POSITION_TRIMMED` at a page of another.
A later tester found that a feed had no log before its first page (unread-feed-continues-in-new-log). It now starts with its client's, unless it starts at 0.
An idle client then refused a feed from a valid position of a restored cluster (idle-client-feed-refuses-valid-position), so such positions, which are unique, are exempt.
In a cluster that was created anew without a restore, a client that has not yet noticed that refuses one feed from another client's position, which it cannot tell from a former one.

**What remains.** A position is one number, so one that a subscriber has stored without the log id, or sends over HTTP, is still accepted by a cluster that was created anew
without a restore. Starting every log above all earlier ones would end that, but a feed after position 0 must work on a new cluster.

An attempt started each log at an offset that follows the calendar, as a restore does, and refused all positions in the gap but 0. It was dropped before any test passed: the simulator's oracle,
which holds every offset, ran out of memory. It would also have put all positions above 2^53, by which the backup tools recognize a restored log, and which JSON numbers do not hold.

**No check can fix it while logs start at offset 1.** Two logs can give the same position or version to different commits, and a request with that number is then the same in both.
An optional log id in requests protects only the callers that store it, and those can already compare it. So the numbers themselves must differ.

**A second attempt** gave epoch 1 a gap to a random offset below 2^40, derived from the log id: `withMinStartOffset` in `SealMerge.createNextLayout`. Positions stay below 2^53, and two logs of 10^8 entries
overlap with a probability of 0.02%. On real processes, commits, `backup`, `log verify` and `checkpoint` worked, and a low feed position was refused, but so was 0. `ChangeFeedService` then mapped 0 to the gap's end,
and `LogOracle` began there. `refusesStoredFeedPositionOfFormerLog` passed, but 41 of 266 scenarios and 3 of the 16 tests of `ReconfigurationTest` failed, so it was not merged.

| Failures | Symptom |
|---|---|
| 19 | A reader's digests differ from the oracle's. |
| 20 | An assertion on the new log fails in `FormerLogScenarioTest` or `UpgradeScenarioTest`. |
| 2 | A scenario's gap never appears, and one of `TrimLeaseScenarioTest`. |

The likely causes are oracles and scenarios that assume offset 1, which was not confirmed. **This fix is left to finish.** It needs those, a first offset of 1 in the scenarios of released logs, and a run of all system tests.

**Tests.** `ChangeFeedPrefetchTest.failsInClusterThatWasCreatedAnew` and the three after it, of which the last is expected to fail.
