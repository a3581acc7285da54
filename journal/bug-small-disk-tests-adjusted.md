# small-disk-tests-adjusted

**Found in** the project's own history (6104d75f, 9a80fda7).

**How it showed.** The lease test's disks grew from 4 to 4.1 checkpoints, and two tests got chunks of 4 KiB instead of 16.

`FullDiskScenarioTest.keepsRoomForCheckpointOfEveryReplicaOnSharedFileSystem` passes with 16 KiB, and has them again. The lease test does not:

| Checkpoints of space | Chunks | With the lease | Without |
|--:|--:|---|---|
| 4 | 4 KiB | `DISK_FULL` | `DISK_FULL` |
| 4 | 16 KiB | `DISK_FULL` | `DISK_FULL` |
| 4.1 | 4 KiB | Passes | Passes |
| 4.1 | 16 KiB | `DISK_FULL` | `DISK_FULL` |
| 4.5 | 16 KiB | Passes | Passes |

**Cause.** The lease plays no part. Rolling checkpoints reserve 1.5 checkpoints where the first release reserved 1.2, and the manual gives 4.5 as the size below which commits are refused at times.

**State.** Open for the lease test. A smaller reserve would take the space for deletes and for failed slices.

**Test.** `TrimLeaseScenarioTest.ignoresTheLeaseOnDisksOfFourCheckpoints` has the former parameters, and is expected to fail.
