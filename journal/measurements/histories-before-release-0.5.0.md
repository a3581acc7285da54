# Histories before the release of 0.5.0

An independent tester (a model) recorded and checked histories with `checks/history`, on builds from f0b30eea to a258363c. **It found no lost commit and no new wrong answer,** and one outage.
Two clusters at a time shared four cores, so no rate here is a measurement.

| Seed | Subject | Faults | Calls | Commits |
|--:|---|--:|--:|--:|
| 1126 | All 67 planted anomalies were reported | 24 | 35,120 | 13,553 |
| 1101, 1113, 1117 | Eviction with expiry, blind writes, idempotency keys and feeds; resharding | 107 | 50,704 | 14,006 |
| 1102, 1115 | Rolling upgrades from 0.4.0 with rollbacks, also during power losses | 86 | 50,706 | 16,137 |
| 1103, 1116, 1118 | Suspensions, interrupted failovers, drains, stripes, damaged files | 65 | 93,056 | 32,581 |
| 1104 | Erasures during power losses and failed writes | 32 | 14,232 | 2,814 |
| 1105, 1109, 1111 | Full disks, also with a wrong clock; no inodes | 81 | 69,172 | 13,468 |
| 1106, 1108 | Tolerance 2 with two wrong clocks, empty and old disks; tolerance 0 | 55 | 45,238 | 14,259 |
| 1107, 1112 | A restored log, with jumps and resets of log time | 64 | 66,301 | 22,392 |
| 1114 | Readers full of idempotency keys: 9,102 calls got `MEMORY_FULL` | 31 | 36,483 | 2,745 |
| 1110, 1131, 1132 twice | `rate=1`: delayed copies, power losses, eviction, socket threads | 90 | | 343,572 |

## What the runs reported

| Seed | Report | Cause |
|--:|---|---|
| 1111 | Failed incarnations without free inodes | A bug, also of 0.4.0: `inode-exhaustion-under-load-stops-reads`. Checkpoint files take the inodes of the reserve. |
| 1107 | 122 wrong positions in TypeScript | The harness rounded positions above 2^53. It was corrected, and seed 1112 passed. |
| 1113 | 491 unexplained commits | The harness did not exclude its new, unrecorded writes. It was corrected. |
| 1105 | 7 commits without a time | `confirmation-by-two-disagreeing-clocks`: two replicas had just restarted beside a wrong clock. The harness does not count a volatile disk's fault as an outage. |
| 1102 | 6 Python calls refused by gateways of 0.4.0 | The changelog requires upgrading the gateways first. The harness now does. |
| 1114, 1115 | 3 calls with a lifetime key were "forgotten" | The manual permits that after a deletion of the key, and before `upgrade finalize`. |
| 1101, 1108, 1111 | Notes of omitted expiries, and of one overdue record at a position | `feed-omits-expiry-delete`, `expired-record-readable` |

## Not traced

- In seed 1107, two conditional commits with one attempt got a `CONFLICT` without a key. The printed one overlapped a reset of log time, and blamed an expiry although its compared record had none. A reset aborts such records (rule 13).
- Snapshots ended before 33 s in most runs with a memory limit. That fits `eviction-shortens-snapshots` or restarted readers. None did in seed 1112, which had neither.
- Seeds 1110 and 1132 each had 20 s without a commit, during faults on overloaded cores. Alone on its cores, 1132 had none.

## Promises

Seven promises were weaker than in 0.4.0 without a row among the known issues: a primary's start without its standby, outcomes and overdue records on full disks, forgotten lifetime keys, successive wrong clocks, a lagging backup, and the overshoot of a quota. See 204bfd68 for the rows that followed.
