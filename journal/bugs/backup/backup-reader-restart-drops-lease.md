# Trims that overtook a backup

Four reports by independent testers (models) of backups and of the operator's tools, and one entry of the project's records.

| Name | How it showed | Cause |
|---|---|---|
| backup-reader-restart-drops-lease | One reader restarted while the backup was paused, and the log was trimmed. | Each reader kept leases in memory, and the highest trim offset wins. |
| backup-resharding-gap | Adding a shard stalled the backup for 30 s, and left 342 of 1,459 positions unrestorable. | The same for added readers. The backup also kept the topology of its start, and dropped digests of other ranges. |
| backup-lease-ignored-on-recommended-disk | With 73% of the disk free, a trim did not wait. | "The disks shorten the cycle" was taken for "the disks are short of space". |
| operator-backup-restart-shortens-lease | A restarted backup replaced its lease of 15 s by one of 2 s, and a slow fsync let that lapse. | One lease id served two purposes, and the thread that renewed it also wrote the files. |

## Fix

The layout nodes hold the leases, and answer each reader's heartbeat with the lowest leased offset. A reader trims only to the minimum of
at least F+1 recent answers. A restarted layout node does not answer for 15 s, unless it is older than the log. Only low headroom bypasses
a lease; small disks skip just the delay.

A continuous backup has two leases with different ids: 2 s for what it is copying, and 15 s for the end of its newest manifest. It takes
the second before it contacts a gateway, so it also lasts through an outage. Both are renewed on threads without file I/O. The backup
reads the cluster file every second, and adds up any digests that hold each bucket once.

| Rejected | Why |
|---|---|
| Leases on storage nodes | The trim offset also spreads through `Release` and the seal. |
| A delay after a reader's start | It misses added readers that the backup does not know, and those that it cannot reach. |
| The leased offset in `DiskBudget` | A layout node sends no budget until it has heard from the replicas. |
| A restarted layout node reports offset 0 | Every new cluster, and every rolling restart, would stop trims for 15 s. |

No model changed: a lease only delays a trim that rule 11 already allows.

## Cost

After a restart of more than F layout nodes, trims and `sealstore checkpoint` wait up to 15 s. A reader that hears from F or fewer of them trims only when
the disks are short of space.

## backup-gap

A backup that stays stopped for longer than its lease, or disks that run short, still leave a range that is restorable only as a whole. That is what the
manual promises, `verify-backup` prints both ranges, and no commit is lost. A lease without an end would let a retired backup keep the disks at 75% for
good, and keep deleted data in the log. Commits cannot wait for a backup either. So this stays a stated limit.

## Tests

`TrimLeaseScenarioTest.keepsTheLeasedLogAcrossRestarts` and `keepsTheLeasedLogOnSmallDisksWithHeadroom`, `BackupSeriesTest.keepsLeaseWhileNoGatewayAnswers`, and `ClusterDigestsTest`.
