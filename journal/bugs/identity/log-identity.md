# A disk or process of a former log destroyed a cluster that was created anew

**Reports.** log-old-disk-trims-recreated-cluster, operator-bootstrap-accepts-old-spare, operations-former-cluster-node,
operations-former-cluster-reader and operations-swapped-data-directories. Found by independent testers (models) of the log and of
operations. A review also suspected that a paused reader of a former log would repeat its `Trim` and append checkpoints.

**Symptom.** The operator deletes the data directories and bootstraps from the same cluster file, as the manual advises before a restore.
Then something of the former log returns:

- A spare's disk spread its trim offset. `status` stayed healthy, and after the next restart 0 of 403 commits were readable.
- A paused gateway, or a host that was no longer configured, spread its higher epoch. The layout servers overwrote their files.
- A paused reader answered 30 of 30 reads with a barrier from the former log.

Separately, a layout server and a storage node ran on each other's data directory.

**Cause.** Only the configured cluster id named a log, and every log starts at epoch 1 and offset 1. The owner of a directory was
recorded only in each role's own files.

**Fix.** Rule 15 of `docs/protocol.md`. The layout has a log id, every message carries its sender's, and one handler per node
(`LogGuard`) sees the messages whose id differs. That covers every message type, so also the suspected `Trim`. `OwnedDisk` delays the
roles' disk tasks until the `owner` file has been checked or written. Without that file it reads the owner of both roles' states,
which also finds swapped directories of earlier versions.

**Designs that were rejected, by reading.**

- *An id in the preamble, and closing all connections when a node learns it.* Two closed connections in a row make a layout server
  suspect a node, so each bootstrap would risk a failover. An announcement inside the connection closes nothing.
- *Adopting the id only together with a layout.* If the controller of epoch 1 crashes between its `owner` file and its `layout` file, it has an
  id and no layout, the others ignore its votes, and the bootstrap never finishes. So any answer of a layout node sets the id.
- *Writing the `owner` file before adopting the first layout.* A heartbeat of epoch 0 does not count, so a slow fsync would look like a failure.
- *Exiting when any f+1 layout nodes have another id.* Two spares with former disks would then stop the whole cluster.
- *A copy of the id in `storage.state`* instead of `owner.copy`. It protects against the same damage. It came later as a third copy, because a disk
  without both `owner` files still trimmed the new log (`FormerLogScenarioTest.refusesFormerDiskWithoutOwnerFiles`). The trim offset is now lost together with the last copy.

**Directories without an id.** All logs of 0.2.0 and earlier get the id -1. On real processes, a spare's disk of a former 0.2.0 cluster that started with the
upgrade left 0 of 400 commits readable. A disk that had lost every copy of its id likewise brought its entries into any log. `DirectoryAdmission` now keeps such a directory from the
roles until start records or entries, which are random, prove its log. The same run then keeps 403 of 403. Rejected by reading:

- *Drawing an id in the first epoch after the upgrade.* The former disk has done its harm by then, and a spare that starts a second late is refused.
- *Emptying every directory that the layout does not name.* A former member can hold one of the F+1 copies of an entry.
- *Confirming a stored layout by f+1 servers.* A shrunken group with a lost host could then never be upgraded.

The first start reads the index files and the unfinished log files twice, and has no layout until all but F layout servers run.

**Resumed gateways.** A gateway invited clients to its log whenever it was not stalled, which one that has just resumed never is. The test for the known stale reads
showed more: a client of the current log went back, and missed its own commit. The invitation now follows a read barrier.

**Limits.** Each has a test that is expected to fail.

- Two logs that were both bootstrapped before 0.3.0 and have both run with it since have `owner` files with the same id. An admission at every start of such a directory fixed
  the test, and was undone. With upgraded logs, 7 of 63 scenarios of lost hosts and damaged disks then failed, and none without it. Every upgraded cluster would pay that, against a disk of a second
  one with the same cluster and node ids. A new id after the upgrade would end open transactions, feeds and continuous backups.
- A gateway that is cut off answers [the stale reads of its earlier clients](former-gateway-feed.md).
- [A stored feed position](core-open-feed-continues-in-new-log.md) names no log.
- A former layout of a shrunken group was confirmed by one server alone. The replicas must now confirm it too. That leaves a host with both roles, whose stripe had shrunk as well and whose log was trimmed.
  It has the evidence of the last host of its own log, and the current nodes have that of [stale members](upgrade-stale-layout-blocks-current-members.md), which must join it.

**Suspicions that did not hold.** `LogGuard` looks for a named sender only in the latest report, but a named node answers every heartbeat, so its own report decides.
A power loss at each disk operation of the first start after an upgrade loses nothing (`upgradesAfterPowerLossAtEachDiskOperation`).

**Cost.** One comparison per message, 13 bytes per connection, and two small files. A node with a disk joins only after it has read
that disk, so a disk that hangs at the start also delays the node's other roles.

**Tests.** `FormerLogScenarioTest`, `FormerLogClientScenarioTest`, `UpgradeScenarioTest` and `identity_model.pml`. A tenth of the simulator's random runs start after a former log, whose disks and paused processes return.
`ReleasedFormatTest` opens directories without an id.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt` for disks, and by the `logId` of a stored position for feeds. Bare positions and cut-off `STALE` reads are stated limits. See [the decision](../../decisions/offline-adoption.md).

**A start at an unused offset** was [built and removed](../../decisions/initial-offset.md). A deletion within a transaction now refuses a bound beyond the end of the log (`FormerLogClientScenarioTest.refusesBoundOfDeletionThatNewLogHasNotReached`).
