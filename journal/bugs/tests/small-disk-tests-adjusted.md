# small-disk-tests-adjusted

**Found in** the project's own history (6104d75f, 9a80fda7).

**How it showed.** The lease test's disks grew from 4 to 4.1 checkpoints, and two tests got chunks of 4 KiB instead of 16.

`FullDiskScenarioTest.keepsRoomForCheckpointOfEveryReplicaOnSharedFileSystem` passes with 16 KiB, and has them again. The lease test did not:

| Checkpoints of space | Chunks | With the lease | Without |
|--:|--:|---|---|
| 4 | 4 KiB | `DISK_FULL` | `DISK_FULL` |
| 4 | 16 KiB | `DISK_FULL` | `DISK_FULL` |
| 4.1 | 4 KiB | Passes | Passes |
| 4.1 | 16 KiB | `DISK_FULL` | `DISK_FULL` |
| 4.5 | 16 KiB | Passes | Passes |

**Cause.** The lease plays no part. Rolling checkpoints reserve 1.5 checkpoints where the first release reserved 1.2, and the manual gave 4.5 as the size below which commits are refused at times.

**Fix.** At the end of a first cycle the log holds two copies of the records and the batches since the first. A cycle was never shorter than a third of a checkpoint, even where those batches did not fit.
The first one can now shrink to a twelfth; a sixth was not enough. With that minimum for all cycles, the writers were always late and the test passed only by luck. It now passes with 12 of 12 seeds.
The plan also omitted the 0.15 cycles of batches before a first cycle starts, which left no margin at 4.5 checkpoints of space. The reserve is unchanged.

**Cost.** Below about four checkpoints of space, the first cycle is written up to four times faster. Below about five, cycles are up to 13% shorter.

**Test.** `TrimLeaseScenarioTest.ignoresTheLeaseOnDisksOfFourCheckpoints` has the former parameters.
