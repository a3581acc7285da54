# Shared inventory requests and interrupted erasures

An independent tester (a model) ran these on real processes, on four CPUs of an overloaded machine. The build had `08886e17` and the change of `3fceaf65`.

**Found,** in neither of those changes: `standby-buffered-stop-allows-two-primaries` and `read-set-conflicts-within-entry`. Each reproduction showed its bug in 2 of 2 runs, and its control passed.

| Script in `checks` | Calls and faults | Result |
|---|---|---|
| `checkpoint-revisions/paused_replicas.py` | 5 pauses of a storage node for 20 s, each followed by kills of both readers; 11 `checkpoint` commands; up to 472 files | All 143,148 records equalled the model. The longest commit gap in a pause was 0.6 s. It was not run without the fix, whose bug showed with about 1,000 files. |
| `history/run`, seed 7101, `memory=12 cold=40` | 21,999 calls, 29 faults | One `UNJUSTIFIED_CONFLICT`, which led to the second find. One `SINGLE_FAULT_COST`: 57 probes failed in a pause that followed other faults, with `OVERLOADED` for memory or disks. |
| The same with seed 7102 and only `pause-storage`, also on `edd93e0b` | 6 pauses each | That cost did not repeat. `SNAPSHOT_ENDED_EARLY`, a known issue, occurred 63 times, and 62 times on the older build. |
| `history/run`, seed 7103, `machines=6 memory=12` | 35,696 calls, 22 faults, 4 changes between one and two stripes | No violation. |
| `erasure/interrupted.py power` | 10 power losses of one node or all five, 7 erasures, 70 values, 6,008 commits | No value was in any file after an erasure and the following power loss. |
| `erasure/interrupted.py replacement` | 4 erasures, 40 values, 8,201 commits | It exited with 3 while the replacement was unfinished, and with 0 afterwards, when no file had a value. |

**Not tried:** a paused primary of three layout servers with a buffered `standby stop`.
