# The fixes of restores, roles and commands on real processes

By an independent tester (a model), on 4 cores, with builds between 16e64d90 and 08946576.

## Finds

| Reproduction | Runs that showed it | At 08946576 |
|---|---|---|
| `standby-stale-layout-blocks-failover` | 2 of 2 | passes |
| `standby-interrupted-release-allows-two-primaries` | 2 of 2 | passes |
| `operator-log-verify-walks-gap` | 3 of 3 | passes |
| `standby-second-replacement-allows-two-primaries` | 2 of 2 | shows |

## What held

- 13 rounds of killed and suspended restores (`repeat_restore.py`), and 5 stored reproductions.
- 4 restores into old and half upgraded clusters, each followed by a rollback to 0.4.0, with equal records and idempotency keys.
- One pair through a partial upgrade, a rollback and the finalization, with 5 switchovers, 4 replacements of the standby and a forced failover.
- 2 forced failovers after an attempted switchover, each with a replacement. The command line of 0.4.0 is refused at version 6.
- 11 runs of `checkpoint` under load, 8 of them beside a fault, changed no record. In 10, a file still had the deleted value 2 s later, mostly a `*.free` one. The manual exempts recycled files. Those named `*.log` were not traced.

## Are the arguments for "no fix" sound?

| Row | Judgment |
|---|---|
| `forced-failover-two-primaries` | Sound for a running primary. Not for a suspension that the wall clock shows: `RoleLease` reads only the monotonic clock, and could end when either has advanced by 5 s. |
| `forced-failover-loses-commits` | Sound for an asynchronous pair. |
| `joint-rollback` | Sound. |
| `repeat-before-restore-not-final` | Sound without a statement of the operator. The opposite default would fix it, and break scripts. |
| `lost-position-accepted` | Sound for backups of 0.4.0. This release could store the ranges at version 5 too, in a file that 0.4.0 ignores. |
| `log-identity` | Certainty is impossible. But ab5fb9dc made reuse rare, so its removal is a trade-off. |
| `former-gateway-feed` | A trade-off, and no impossibility: `STALE` reads could need a lease, whose fixed duration every bootstrap waits. That ends them in outages. |
| `revocation-after-backup-lost` | Sound. |
| `revocation-is-not-immediate` | Sound for administrators, who must repair outages. For stale reads and feeds it is the same trade-off. |
| `operator-restore-clock-reuses-positions` | Sound. |
| `restore-time-stops-at-clock-jump` | Sound. |
| `adoption-limit-all-copies-lost` | Sound. |
| `runReadOnly` appends nothing | Sound: a read that hides an expired hold needs a later entry. |
| An HTTP refusal leaves the key unused | Sound. |
| No limit on a snapshot's age in Python | Sound with bounded memory. |
| `restore --time` is exact | Sound. |

## Are the changed tests as strict?

These judgments come from the diffs.

| Tests | Judgment |
|---|---|
| `erasesValueFromReplicaThatIsRepairedDuringCheckpoint` | Rightly removed, and replaced for a repair during either pass. No test has a repair that spans both, and the scenarios wait 60 s after each pass, which the command does not. |
| The restored rows of [weakened-tests-0.4.0](../bugs/tests/weakened-tests-0.4.0.md) | Stricter, as stated. The removal of a stripe with default capacities passes also if that stripe has no file. The case without inodes is skipped without `CAP_SYS_ADMIN`. |
| Its rows that were not restored | `ConformanceTest`, `RecoveryTest` and `AppendWindowTest` stay weaker, for the stated reasons. Nothing shows that the successors in its last row are as strict. |
| Those that a3da66cc to 15e6660f changed | As strict: new signatures, removed expected failures, and fast clocks in two tests, which keep their order of terms. |
