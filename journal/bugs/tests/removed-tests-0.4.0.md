# removed-tests-0.4.0

**Found by** an independent reviewer (a model): [tests, models and mutants](weakened-tests-0.4.0.md) were deleted with their mechanisms, without a comparison.
A developer (a model) has compared their sources at fc0512e1 with today's. Two checks are weaker, both by design: the bound on handshakes, and the detection of a joint suspension.

## Connections

| Former case of `GatewayProbeTest` or `FailoverTest` | Its limit | Successor in `ConnectionRaceTest` | Its limit |
|---|---|---|---|
| Three silent gateways, in ten outages | 2 s | `passesThreePausedGatewaysInEveryOutage` | 1 s |
| The first handshake stalls | 1 s | `passesPausedGateways` | 0.5 s |
| A queued handshake is answered, or its first reply is slow (four cases) | Kept for 1.5 to 3 s; one connection remains | `keepsFirstConnectionWhileAllGatewaysQueueHandshakes` | Kept for 12 s; the same |
| Every reply takes 0.7, 2, 2.5 or 4 s | 4, 6, 3 and 14 s | `keepsDistantGatewayAndStopsRacing`, `leavesPausedGatewayWhileOthersQueueHandshakes` | 0.75, 2.05, 3 and 8 s |
| The probed gateway is unavailable | It is not used | `passesUnavailableGateway` | The same, and 1 s |
| The gateway after an unhealthy one stalls | 1 s | `keepsUnavailableGatewayWhileOthersArePaused` | 1 s |
| A large reply advances | The gateway is kept | `LivenessTest.keepsGatewayAndSendsNoCopyDuringTransferButLeavesWhenItStops` | The same |
| An upload beside two silent gateways | 10 s; the slow one was an expected failure | `completesUploadDespiteTwoPausedGateways` | 10 s for both |
| All gateways are silent | 2 open connections | `boundsHandshakesWhileAllGatewaysArePaused` | **Weaker:** 9 open, and 25 in 20 s. The race needs them to pass 8 paused gateways in 2 s. |

## Oracles and models

| Removed | Property | Successor |
|---|---|---|
| `JoinedIdOracle` | A failed repeat names only commits of its own request | `Workload` requires an unknown outcome behind each named id, and `HistoryOracle.reportUndecidedRepeat` checks it. Ids are no longer joined. |
| `joined_id_model` | `denial_is_final`, for 3 calls of one client | `key_id_model` has the same property, and `request_model` has `refusal_is_final`. |
| `admission_model` | `promise4_write_once`, `no_needless_wait` | `adoption_model`: the same promise and limit, and `only_former_disk_is_refused`. Adoption is offline, so nothing waits. |
| `stored_layout_model` | `single_history` | `adoption_quorum_model`: `adopts_current_log` |
| `transaction_expiry_model` | `no_early_expiry` with one wrong clock; a sweep deletes only what it read | `clock_model`: `never_ahead`, `never_early`. `expiry_model`: `purge_is_invisible`. |
| `overdue_model` | `no_overdue_result` | `clock_model`: `no_overdue_read`. `expiry_model`: `no_overdue_record`. Split reads and repeated attempts have only Java mutants. |
| `overdue_disk_model` | `no_overdue_purchase` after full disks, unless all reports are lost | `clock_model`: `no_overdue_sale`, and `expiry_model`: `reads_hold_at_commit`, which need no report. Full disks have only `ExpiryAfterFullDisksScenarioTest`. |
| The former `clock_model` | `no_early_expiry` after a suspension of most time sources | **None:** the known issue `joint-suspension-undetected`. `clock_window_model` covers the gateway's own clock. |

## Upgrade scenarios

| Former cases | Successors |
|---|---|
| `StaleLayoutUpgradeScenarioTest`: two former layout servers | `FormerDiskUpgradeScenarioTest.refusesTwoFormerLayoutServers…` and `ignoresTwoFormerLayoutServers…` |
| Stale servers of a full group (three cases) | `UpgradeScenarioTest.servesAfterStaleServersOfFullGroupStartFirst` |
| `UnreadableUpgradeScenarioTest`: unreadable files of current members (six cases) | `UpgradeScenarioTest.servesDespite…`, `adoptsAfterOperatorHasDeletedUnreadableFile` and `keepsFilesThatAreUnreadableOnTwoMembers` |
| Former disks that are unreadable, or become readable (four cases) | `FormerDiskUpgradeScenarioTest.refusesFormerDiskWhileItsEntriesAreUnreadable` and `refusesFormerStateThatBecomesReadable` |
| An unreadable file of a new directory | `DamagedNewDiskScenarioTest` |
| `UpgradeDuringRepairScenarioTest` (three cases) | `FormerDiskUpgradeScenarioTest.refusesFormerDiskWhileNoReplicaHasItsOffsets`, `UpgradeScenarioTest.adoptsReplacedReplicaThatHasOnlyCopies` |

## The 24 mutants

| Removed | Successors |
|---|---|
| `answer-forgets-commit-of-other-client` | `answer-ends-history-of-other-callers` |
| `fastest-clock-decides`, `jump-counts-as-time` | `highest-clock-stamps`. No clock's history is kept, so a jump is only a wrong reading. |
| `joint-suspension-unnoticed` | None, as above |
| `gateway-uses-own-clock` | `time-to-live-from-lower-bound`, `time-to-live-uses-earlier-round` |
| `reader-uses-own-clock`, `reader-uses-outdated-bounds`, `reader-ignores-gateway-time`, `replayed-hold-not-overdue` | Readers have no clock: `expired-record-stays-present`, `restored-reader-has-no-time`, `overdue-record-returned` |
| `call-age-applies-at-once`, `mark-ignores-reference-age`, `repeated-scan-takes-later-bound`, `writing-call-sends-age` | Calls have no age: `refused-read-takes-later-time`, `refused-table-scan-takes-later-time`, `validation-takes-later-time` |
| `conflict-reply-with-overdue-record` | `conflict-values-without-valid-until` |
| `last-attempt-refuses-undeleted-record`, `last-attempt-returns-deleted-record` | `untracked-overdue-read-ignored`, `validation-skips-tick` |
| `reserved-read-awaits-blocked-delete` | `holder-waits-for-own-pin` |
| `sweep-without-read` | `purge-of-rewritten-record` |
| `directory-is-not-checked`, `unreadable-directory-counts-as-empty` | `directory-without-id-starts`, `entries-count-as-empty`, `unreadable-state-counts-as-missing`, `unreadable-entries-count-as-empty` |
| `stored-layout-confirms-itself`, `shrunken-group-confirms-itself`, `later-layout-replaces-other-log` | `unproven-layout-is-kept`, `minority-log-is-adopted`, `later-epoch-is-adopted` |
| `stale-layout-blocks-admission` | The Promela mutant `rule15_quorum_of_all_members` |
