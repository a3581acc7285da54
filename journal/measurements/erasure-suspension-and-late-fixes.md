# Erasure, suspension and the last fixes of 0.5.0

An independent tester (a model) ran these on real processes, on four CPUs of a shared machine, with builds from `f0b30eea` to `7154d4f2`.

**Found:** `export-from-log-trusts-layout-clocks` and `restarted-node-shows-table-sizes`. Their reproductions pass since `cf234ac3` and `45a12db9`.

| Script in `checks` | Calls and faults | Result |
|---|---|---|
| `erasure/run.py` | 5 runs: 2,400 removed values, 76,373 commits, 32 faults, 13 procedures (switchovers, drains, shards, stripes, an upgrade from 0.4.0) | No value was in any file after the 24 erasures that exited with 0. Five others exited with 3 beside a fault. |
| `erasure/kill_storage.py` | 21 kills of the only replica beside 18 erasures and 7,654 commits, then an erasure on a full disk | All records equalled the model. The script took the full disk's log message for an error; it was corrected, and a shorter run passed. |
| `standby-suspension/run.py` | 5 forced failovers after 22 clock errors, 3 of them after `01d839ae` | The former primary answered no later request. With its wall clocks stopped too, the known issue, it answered 2,132. |
| `operator-commands/restore_quotas.py` | 4 restores of three tables, 12 killed gateways | Records, quotas and the drop were kept. |
| `operator-commands/move_backup.py` | 10 moves, 18,426 commits, 4 restores; one of two runs on nodes of 0.4.0 | All equalled the model. |
| `operator-commands/rotate_pair.py` | 1 rotation, 4 erasures | Each premature step was refused, and the values were erased. |
| `bulk-tools/import_beside_overwrites.py` | 2 runs each before and after `08886e17` | All equalled the model. The import took 26 and 24 s before, and 29 and 26 s after. Memory peaked at 1.18 and 1.14 times the limit. |

**Not tried:** erasure beside an unfinished replacement of the standby, or after a power loss; the bound of 33M held entries; the tables' sizes at a node whose data directory is empty.
