# core-disk-quota-stops-cluster

**Found by** an independent tester (a model) of the core.

**How it showed.** On Btrfs with a quota of 400 MiB, overwrites of 2 MB of live data ended in "Disk quota exceeded" on every storage node, in every
incarnation. Commits and reads timed out until the quota was raised. Nothing was lost.

**Cause.** `statvfs` shows no Btrfs, user or group quota, so the pace of the checkpoints, the trim and the reserve all plan for the whole file system.
The failed write ends the incarnation, and a start must write too.

**Fix.** Before its log grows into untried space, a replica allocates a nameless file with `fallocate` and frees it (`QuotaProbe`). The size is that of the log plus
four checkpoints and 256 MiB, and at most a quarter of the free space, so trials are rare and a failed one comes early. What it got then limits the free space, and all rules for full disks apply.

| Rejected option | Objection |
|---|---|
| After the error, release the reserve file and count as full | It has 2 MiB. A recovery's markers and copies need 16 MiB, and a checkpoint its own size, so nothing could be trimmed. |
| Ask for the quota | User and group quotas need `quotactl`, and Btrfs has an interface of its own. |
| Hold the checkpoint's reserve as allocated space | It was the favorite, but ordinary writes still reach the quota unannounced, so it needs the trial as well. |

On Btrfs with 400 MiB per node, commits timed out after 680 overwrites of 500 KB. With the fix all 2,000 committed in one epoch, inserts ended in `DISK_FULL`, and a raised quota was noticed.
User and group quotas were not run, because the test's kernel did not mount ext4 with them.

An independent tester (a model) of the disks found that replicas under one quota made their trials together, and took the part that each got for a full disk (disks-shared-quota-false-disk-full).
A trial now only raises the limit, and the first that fails is repeated twice after random delays (`QuotaProbeTest`). Until then it leaves the reserve, because a rerun still logged one false full disk.

**Cost.** A failing trial can fail a concurrent write, which ends that incarnation. So a confirmed quota is tried again only while the log is idle.
That still took the whole quota every 5 s, and in one of four reruns all replicas restarted. It is now tried again only after the disk has been full (`triesConfirmedQuotaAgainOnlyAfterDiskWasFull`).
The three trials that find a quota remained: in one of five later runs, one replica restarted during the load, and no commit failed.

## A write that meets a trial

A write, creation or rename that fails for lack of space is now repeated for 1 s (`SpaceRetry`). A lock would not reach the trials of other processes. An fsync is never repeated, and neither is
a write on a file system such as NFS, where it can report the loss of an earlier write.

| Shared Btrfs quota, under load | Before | After |
|---|---|---|
| Runs with a failed write, of six | 1 | 0 |
| Failed operations in three runs, while another program makes a trial every second | 38 | 0 |

`StateFile` also decided on its second copy by `statvfs`, and now makes a trial.

**Cost.** If the space is really gone, the node restarts 1 s later. Each write of a state file makes one more small trial.

**Tests.** `SpaceRetryTest.completesWriteAfterTrialHasFreedItsSpace` and `StateFileTest`.

## A quota that is lowered or used up

No trial can foresee that, so a write fails and ends the incarnation. The node then never started again, for three reasons.

| Cause | Fix |
|---|---|
| A start released the reserve file only if `statvfs` showed no space. The layout server had the same mistake, and its failure ends the replica in its process too. | Both measure with a trial (`Directory.measureFreeBytes`). A trial that cannot create its file has met the quota too. |
| The first poll created the reserve file again before its trial. | The trial comes first. |
| An unconfirmed trial counts as free space, so the replica would accept entries for 0.6 s. | A replica starts only with a confirmed result. |

On Btrfs, each node's quota was lowered under load to 300 KB less than it used. Before the fix reads and puts failed until it was raised. Now reads continue, puts fail with `DISK_FULL`, and commits
resume once it is raised. A quota that left 3 MB did not stop the old build either, because the failed write had left room for a start.

**Cost.** A start under a tight quota takes about 0.6 s longer. Each write of a layout server makes three small trials.

**Limits.** As on a full file system, a node cannot start if the other program takes the reserve file's 8 MiB too, or the quota falls by that much below the node's files.

**Tests.** In `SpaceLimitScenarioTest`: `servesReadsAndResumesCommitsAtDiskQuota`, `refusesPutsAtDiskQuotaUntilItIsRaised`, `servesReadsAfterQuotaIsUsedUpByAnotherProgram`,
`refusesPutsAndServesReadsAfterQuotaIsLoweredUnderLoad` and `changesEpochWithLayoutServersAtDiskQuota`. `servesReadsAfterQuotaFallsFarBelowUsage` is expected to fail.

**Replaced** by [an allocated reserve](../../decisions/preallocated-capacity.md), with which that test passes.
