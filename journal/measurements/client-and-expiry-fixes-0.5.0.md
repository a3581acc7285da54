# A test of the fixes of clients, expiry and idempotency keys in 0.5.0

An independent tester (a model) read the changes from `27f9cdb9` to `ca194a3d` and those of the clients, feeds and quotas before them, and ran real processes on 4 CPUs.

## Bugs

Each has a reproduction.

| Name | State when tested |
|---|---|
| `typescript-race-winner-commits-part` | Shows on `53bf83dc` |
| `typescript-timeout-race-refuses-commit` | Showed on `d17b0a6f`, and passes on `53bf83dc` |
| `time-holder-waits-for-own-pin` | Showed in the first attempt at `feed-omits-expiry-delete`, and passes with the second |
| `requests-other-key-deletion-forgets-call` | Shows on `5c58f38e` |

## Runs

| `checks/history`, three machines | Calls | Faults | Result |
|---|---|---|---|
| Seed 3301: reader restarts, cuts, 40% keys | 35,046 | 40 | `FORGOTTEN_WITHIN_LIFETIME` twice |
| Seed 3302: eviction, wrong clocks | 53,403 | 28 | No violation |
| Seed 3303: clock jumps, cuts | 64,469 | 30 | A paused node got `SIGHUP` when the tester's shell exited; nothing else |
| Seed 3303 again, in the foreground | 75,555 | 28 | No violation |

In the last run, three calls near a clock jump got `CONFLICT` without a key. Two of them were examined: each message blamed an expiry, but neither had read an expiring record.

`checks/lifetime-keys` made 3,134 calls on new servers and 2,149 on those of 0.4.0, with clients of both. Only the old clients committed after a refusal.
Three runs of puts into evicted partitions exceeded a table's quota by at most 0.2 s of writes. A gateway that restarted without a quorum returned no expired hold.

## The arguments that no fix is possible

| Bug | Judgment |
|---|---|
| `repeat-after-key-expiry` | Sound. |
| `delayed-first-request-passes-refusal` | Sound, while no client's clock is trusted. |
| `request-without-identity` | Sound for "forgotten". For the second copy, a true answer exists (unknown), and is rejected for compatibility. |
| `servers-trust-valid-until` | Sound for a dishonest client. For the omitted field itself, a check is possible, and is rejected for its cost. |
| `confirmation-by-two-disagreeing-clocks` | Sound for a down replica, and at tolerance 0. It does not cover a replica that another gateway still reaches. |
| `joint-suspension-undetected` | Sound. |
| `unchanged-range-fails-at-own-position` | Sound: the oracle was wrong. |
| `feed-omits-expiry-delete` | No proof. An exact fix exists, and is rejected for its cost. The bug rightly stays open. |

## Changed tests and oracles

| Change | Judgment |
|---|---|
| `ExpiryOracle`, `StateModel` | Stricter. |
| `PunctualityOracle` | Stricter, but it still exempts stale reads, which the manual no longer does. |
| `ClockFaults` | As strict: the check of log time precedes the reset. |
| `ClosureOracle`, `VerdictOracle` | Slightly looser: they accept the marker in any closure or record, and never require it. Three mutants cover its absence. |
| Three scenarios that now expect a refusal | As strict for answers. They give up "reads continue on full disks", which docs/guarantees.md still promises, and no known issue excepts. |
| `RunningCallScenarioTest` | The same assertions, with shorter waits. |
| `misuse.test.mjs` | Looser: the loser of a race became a `todo`, with a known issue. The former `todo` passes only because its callback waits for the call itself. |
| `RebuiltClusterTest`, `TableQuotasTest`, `OpenApiTest`, `ExpiryModelTest`, the Python tests, the moved mutants | As strict or stricter. |
| `checks/history`, unchanged | It still allows reads 2 s for a pin, so it does not check the new promise. |
