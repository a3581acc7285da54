# containers-share-volume

**Found in** the project's own records ([disk-space.md](disk-space.md)).

**How it showed.** In the simulator, three replicas share a file system and report different identities of it, as containers with their own host names do.
When inserts fill it, a commit's outcome stays unknown. With equal identities it is refused as `DISK_FULL`, and deletes free the space.

A first test overwrote records on a disk of the recommended size, and passed. The data itself has to fill the disk.

**Cause.** Each replica counts all free space as its own, so together they reserve one checkpoint where they need three.

**State.** Open. Dropping the host name from the identity would merge machines that were cloned from a running one. Allocating the reserve with
`fallocate` needs no identity, but changes the accounting of all space. Both are reasoned, and neither is built.

**Tests.** `SpaceLimitScenarioTest.deletesRecordsThatFillVolumeSharedByContainers`, expected to fail. `deletesRecordsThatFillVolumeSharedByProcesses` is its control.
