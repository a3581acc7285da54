# core-open-feed-continues-in-new-log

**Found by** an independent tester (a model) of the core, as a gap in [log identity](log-identity.md). A cluster was created anew between two calls of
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

**A third attempt** finished it, in 34 files. The oracle had no digest for the gap, and scenarios named offsets. Four real defects needed changes too: `ofUnchangedRange` compared with the empty state
at a position in the gap, a feed from `trimPosition - 1` was refused, the checkpoint pace counted the gap as disk space, and the status page counted it as entries. The simulator's tests, 400 seeds and 31 system test classes then passed.

It was not merged, because it harms plain use to protect a rare one:

- `readChanges` from position 0 with a small `through` returns an empty page that never advances, and a range that starts in the gap is refused. Programs for 0.2.0 would break on every new cluster.
- `restore --position` with a position in the gap gives an empty store.
- A former position is still accepted as a deletion's bound without a `logId`, and as a lower minimum position.
- Most scenarios had to keep offset 1, and so would no longer run what production runs. Among them were two tests of slow disks that fail at a random offset with their fixed seeds.
  `leavesNoOutcomeUnknownOnSaturatedDisksWithLongQueue` failed with seven of the seeds 1 to 10, but also with three at offset 1. The causes were not traced.

**Tests.** `ChangeFeedPrefetchTest.failsInClusterThatWasCreatedAnew` and the three after it, of which the last is expected to fail.
