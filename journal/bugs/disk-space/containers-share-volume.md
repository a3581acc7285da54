# containers-share-volume

**Found in** the project's own records ([disk-space.md](../../decisions/disk-space.md)).

**How it showed.** In the simulator, three replicas share a file system and report different identities of it, as containers with their own host names do.
When inserts fill it, a commit's outcome stays unknown. With equal identities it is refused as `DISK_FULL`, and deletes free the space.

A first test overwrote records on a disk of the recommended size, and passed. The data itself has to fill the disk.

**Cause.** Each replica counts all free space as its own, so together they reserve one checkpoint where they need three.

**State.** Open. It breaks the promise that deletes continue on full disks; the manual asks for a volume each, or the host's name.

| Option | Objection |
|---|---|
| Drop the host name from the identity | Machines that were cloned from a running one would divide their own disks among themselves, and be full at the recommended size. |
| The [trial allocation](core-disk-quota-stops-cluster.md) of quotas | It holds nothing, so each replica still counts the same space. |

**Attempt.** In a prototype, each replica held 1.5 checkpoints in files, counted them as free, and released them at each poll as the file system filled. That needs no identity, and the
test passed. But `refusesPutsAtDiskQuotaUntilItIsRaised` failed with new epochs. By reading, a replica on a disk of its own could also accept more between two polls than is really free,
and fail where it now refuses. So the release would have to precede each group, on the commit path of every cluster. That was not built, and the prototype was dropped.

**Tests.** `SpaceLimitScenarioTest.deletesRecordsThatFillVolumeSharedByContainers`, expected to fail. `deletesRecordsThatFillVolumeSharedByProcesses` is its control.

**Fixed later** by [an allocated reserve](../../decisions/preallocated-capacity.md). The two tests are now `deletesRecordsThatFillSharedVolume`.
