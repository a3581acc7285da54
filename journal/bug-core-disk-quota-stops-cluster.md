# core-disk-quota-stops-cluster

**Found by** an independent tester (a model) of the core.

**How it showed.** On Btrfs with a quota of 400 MiB, overwrites of 2 MB of live data ended in "Disk quota exceeded" on every storage node, in every
incarnation. Commits and reads timed out until the quota was raised. Nothing was lost.

**Cause.** `statvfs` shows no Btrfs, user or group quota, so the pace of the checkpoints, the trim and the reserve all plan for the whole file system.
The failed write ends the incarnation, and a start must write too.

**State.** Open. These options are reasoned, and none is built:

| Option | Objection |
|---|---|
| After the error, release the reserve file and count as full | It has 2 MiB. A recovery's markers and copies need 16 MiB, and a checkpoint its own size, so nothing could be trimmed. |
| Probe the limit by writing | The probe takes the last space from a concurrent seal or vote, which then fails. |
| Ask for the quota | User and group quotas need `quotactl`, and Btrfs has an interface of its own. |
| Allocate the checkpoint's reserve with `fallocate` | The most promising, and it also fixes [containers-share-volume](bug-containers-share-volume.md). It changes the accounting of all space. |

**Test.** `SpaceLimitScenarioTest.servesReadsAndResumesCommitsAtDiskQuota`, expected to fail. A commit's outcome stays unknown.
