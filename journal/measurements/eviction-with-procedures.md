# Eviction together with the operator's procedures

An independent tester (a model) ran checks/eviction-operations on real processes, with about 95 MB of records, readers of 16 or 24 MiB, and four shared CPUs. **No answer was wrong, and no commit was lost.**

| Build | Steps | Commits | Checked records |
|---|---|--:|--:|
| `954a1de3` | From 0.4.0: upgrade, rollback, upgrade, finalize, a standby, two switchovers, loss of both readers, a restore, a drop | 16,670 | 614,059 |
| `954a1de3` | An interrupted restore, 1 to 3 to 1 shards, erasure | 6,421 | 713,802 |
| `954a1de3` | 1 to 2 to 1 stripes, erasure, loss of both readers, a paused and an emptied storage node. A script error preceded the final export. | 5,234 | not recorded |
| `a35dabe8` | Three erasures, five faults of readers, 1 to 2 shards, an export. The run's timeout preceded the final export. | 6,631 | 248,064 |
| `a35dabe8` | Only inserts, and two paused readers | 4,050 | 570,852 |

`checks/history` ran on `954a1de3` with all clients, eviction, named feeds and a reset of log time: 10,550 commits and 16 faults. It reported only the known `eviction-shortens-snapshots` and `forgotten-within-lifetime`.

## Finds

- readers-silent-replica-hides-old-snapshot
- eviction-full-disks-stop-reads
- eviction-table-drop-never-finishes

## Leads

- While unevictable data fills the memory, expired records of evicted partitions are not purged. The lag reached 29 s and kept growing, in two of two runs.
- With puts into many evicted partitions, a table accepted puts for 1.6 s beyond its quota, in one of three rounds.
- Without a repeat, and probably for lack of CPU: all calls stalled for 33 s around a reader's pause of 20 s, and once for 13 s without a fault.
