# full-disks-refuse-deletes

**Found in** the project's own records: the guarantees say that reads and deletes continue on full disks, and the operations manual that both can fail.

**How it showed.** With half a checkpoint free, a delete is refused as `DISK_FULL` for as long as it is repeated. With 300 commits waiting for space, so is a read.

**Cause.** Below 1.25 checkpoints the free space is kept for a checkpoint, even if none fits. Commits that waited counted against the same limits of the gateway as reads.

**Fix for reads.** While disks are full, a gateway compares its limits for a read only with the other reads. It can then hold twice its usual bytes of requests.

**State of deletes.** Open. A delete is a log entry, so on a disk without any space no fix is possible. Above that, a delete that takes the checkpoint's space can
turn a temporary refusal into a lasting one. Admitting deletes only while no checkpoint fits requires that the doomed checkpoint does not start. A replica cannot tell that case from a checkpoint that is half written or compresses well: both have less than its estimated size free.
Stopping one of those would leave a cluster full that recovers unaided today. That is reasoned, and not built. So are these:

| Option | Objection |
|---|---|
| The readers report what the checkpoint has yet to write, and the layout servers stop it | A reader knows the compression only after a slice, and the round trip takes 0.4 s, in which an unpaced checkpoint can take all of a small disk. |
| Each reader stops by itself | It knows only its own shard's remainder. With that bound the other shards go on, and with an extrapolation a late shard stops a checkpoint that fits. |
| A last part of the space is closed to checkpoints | Deletes free nothing without a checkpoint, so they are refused a little later, and the reserve shrinks for every cluster. |

**Tests.** `SpaceLimitScenarioTest.servesReadsWhileCommitsWaitForSpace`. `deletesRecordWithLessThanOneCheckpointFree` is expected to fail.
