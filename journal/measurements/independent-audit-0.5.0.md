# Independent audit of version 0.5.0

An independent tester (a model) listed the promises of the requirements and the manual, and checked recorded histories against them, on bba20973 and 8461856b.
**It found no lost commit and no new wrong answer.** All nodes shared four cores of an overloaded machine, so no rate here is a measurement.

## Promises

The names are kinds of violation in `checks/history`. † marks checks that this audit added or tightened.

| Promise | Check |
|---|---|
| An acknowledged commit survives, and is never reported as aborted | `COMMIT_LOST` and `RESOLUTION`, also after power losses with torn sectors |
| Commits are serializable in log order, which agrees with real time | `NOT_SERIALIZABLE`, `CONDITION_IGNORED`, `BOUND_IGNORED`, `REAL_TIME_ORDER` |
| Readers see one prefix, also after a lag or a trim; a client sees its own commits | `NO_SNAPSHOT`, `STALE_RESULT`, `OWN_OR_MINIMUM_POSITION_MISSED`, `TABLE_SCAN`, `READERS_DIVERGED` |
| A position never has two entries, and no stale write lands | `POSITION_USED_TWICE`, `LOG_INCONSISTENT` |
| No append is lost silently; an unknown outcome can be resolved | `OUTCOME_UNRESOLVED`, `CALL_NEVER_RETURNED` |
| A commit applies at most once, and a refusal has no effect | `RETRIED_ATTEMPT_COMMITTED`, `NOT_APPLIED_BUT_COMMITTED`, the counters' sums |
| A conflict, failed condition or failed bound is real | `UNJUSTIFIED_…` |
| Holes stall no reader, and the cluster recovers unaided | `NO_RECOVERY`, `FEED_STALLED`, `NODE_EXITED` |
| A key with a deadline applies at most once, and never after a refusal or its deadline | `DEADLINE_KEY_COMMITTED_TWICE`, `REFUSED_REQUEST_APPLIED`, `COMMIT_AFTER_DEADLINE`, `WRONG_DUPLICATE`; † also at a high rate |
| A key with a lifetime applies once within it, and a refusal stops earlier calls | `IDEMPOTENCY_KEY_COMMITTED_TWICE`, `OWN_UNKNOWN_CALL_IGNORED`; † `EARLIER_CALL_COMMITTED_AFTER_REFUSAL` for running Java calls |
| Nothing expires early, and no expired record returns | `EXPIRED_EARLY`, `WRONG_AT_RESULT_POSITION`; † also at a high rate |
| No call reads a record that expired over 1 s before it | † `EXPIRED_RECORD_READ`, `_SCANNED` and `_IN_FAILURE`, without the allowances for pins, full disks and `STALE` |
| A commit that arrives after the expiry of what it read aborts | † `COMMIT_ON_EXPIRED_RECORD`, with 2 s only for the call's own pin |
| The feed has each commit once, whole and in order, and each expiry before an overwrite | `FEED_PAGE`, `EXPIRY_NOT_REPORTED`; † `OVERWRITE_OMITS_EXPIRY` for blind writes |
| A named feed keeps its position and its log | `FEED_STORED_POSITION`, `FEED_OVERTAKEN` |
| A snapshot lasts at least 33 s | `SNAPSHOT_ENDED_EARLY`, until a reader may have reloaded |
| Python, TypeScript and HTTP have the guarantees of Java | The same checks of their calls |
| 250,000 commits/s, a lag of 5 million entries, fairness at hot records, the time of a failover | **Not checked here;** see the [benchmarks](../../docs/benchmarks.md) |
| More than F bad disks, backups, standbys, upgrades, access control, size limits, the models | **Not checked here;** see `checks/README.md` and `scripts/test` |

## Runs

| Seed | Subject | Faults | Calls | Commits |
|--:|---|--:|--:|--:|
| 901 | Power losses, also during the start; before most of the tightening | 30 | 30,975 | 10,689 |
| 903 | Many expiring records and keys, readers of 12 MiB | 20 | 43,870 | 12,946 |
| 904 | Full disks: 3,799 calls got `DISK_FULL` | 19 | 36,815 | 7,859 |
| 905 | Two shards of 10 MiB; empty and old disks, lost packets | 33 | 33,549 | 10,322 |
| 906 | One wrong storage clock | 38 | 29,851 | 9,198 |
| 908 | TLS and damaged files | 7 | 26,850 | 6,302 |
| 909 | Jumps and resets of log time | 24 | 57,819 | 18,098 |
| 910 | One process per role, failed writes, resharding; disks of 400 MiB | 35 | 40,236 | 12,958 |
| 910 | The same, with disks of 1,200 MiB | 34 | 31,026 | 9,597 |
| 911 | Mostly expiring records, with pauses and cut links | 22 | 39,358 | 12,403 |
| 26 | All 67 planted anomalies were reported | 17 | 36,148 | 13,774 |
| 902, 907 | `rate=1` with power losses; with readers of 32 MiB | 48 | | 254,761 |
| 31, twice | The recommended run with `rate=1`, at up to 7,757 commits/s over 20 s | 65 | | 916,289 |

**Control.** On 0.4.0, seed 911 reported 10 running calls that committed after a refusal, and an overdue record at a fresh position.

## What the runs reported

- **`feed-omits-expiry-delete`,** an open bug, showed only within 10 s of a fault. The check covers writes that were sent over 1 s after the expiry.
- **Nine snapshots ended early** in the runs of seed 910, the printed ones after 1.6 to 9 s. They followed the initial load into readers of 10 MiB. That is probably `eviction-shortens-snapshots`, but was not traced.
- **A read with `atPosition` had a record 1.1 s after its expiry,** once in seed 909. That fits `expired-record-readable`, but the pin is not proved. The checker now excuses such a read only with evidence of a pin.
- **A call with a lifetime key was "forgotten" within its lifetime,** in seeds 904 and 908, each with a key that the workload deletes. The manual permits that after a deletion, which was confirmed for seed 908. The checker still reports it.
- **A lagging named feed was overtaken** in seed 910, on disks of 400 MiB beside large commits, and not on those of 1,200 MiB. That fits its limit of space or `feed-overtaken-early`, but was not traced.

A gateway that restarts while it cannot reach the log has no time with which to find overdue records. A script showed that it refuses even the `STALE` reads of an earlier client.

## The leads, traced

A developer (a model) repeated the runs afterwards. None of the leads is a new wrong answer.

| Lead | Evidence | Result |
|---|---|---|
| The overdue read with `atPosition` | Seed 909 did not repeat it. With `faults=none delay=5 expiring=90`, 4 of 20,974 such reads had an overdue record, each with log time past the expiry and a reservation of its partition at that time. | A pin, so `expired-record-readable`. The original read cannot be checked any more. |
| "Forgotten" within the lifetime | The call of seed 904 ran for 53 s, on a key that the workload deletes soon after its first use. Its history was not kept, so that deletion is inferred. | A deletion ends the lifetime, and the outcome was reported as unknown. The checker now prints a note if a deletion of that key overlapped the call, and still fails otherwise. |
| Early ends of snapshots | With a log line in the sweep, seed 910 showed evictions of overwritten partitions of 136 bytes to 13 KB, while the load's inserts filled the memory. | A case that the known issue did not describe, and [now narrowed](../bugs/readers/eviction-shortens-snapshots.md). Readers of 10 MiB still end snapshots under this workload: 50 and 53 in 25 s without faults, against 63 and 66. |
| The overtaken feed | Seed 910 repeated it. The disks were not full, and the feed counted 100.5 MB against a limit of 100.0 MB, from a mark at offset 234. The feed was at 1,867, and the next mark at 2,653. | [`feed-overtaken-early`](../bugs/feed/feed-overtaken-early.md): only pending parts suppress marks. Its description lacked interrupted large commits. |
