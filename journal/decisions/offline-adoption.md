# Directories without a log id are adopted offline

## Problem

Logs from before 0.3.0 have no id. Version 0.3.0 gave them all the id -1, and let each directory prove its origin to the running nodes. That protocol had 772 lines, two models and
the least readable paragraph of the manual, and these issues stayed open:

- Silence and absence looked alike. Admitting without an answer [let a former disk replace commits](../bugs/identity/former-disk-admitted-during-repair.md), and waiting for it
  [blocked](../bugs/identity/upgrade-stale-layout-blocks-current-members.md) [upgrades](../bugs/identity/upgrade-unreadable-state-file.md).
- With one id, [two upgraded logs](../bugs/identity/log-identity.md) accepted each other's disks and [backups](../bugs/backup/second-legacy-restore-joins-series.md). The guess from offsets
  that should prevent the latter [refused a cluster's own backup](../bugs/backup/own-backup-refused-after-legacy-restore.md).

The step to 0.4.0 stops the cluster anyway. Stopped directories do not change, and an operator is present who knows which disks are lost.

## Options for one id on several hosts

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Derive the id from `cluster_id` | Needs no coordination, but equals -1 in effect: both logs have the same cluster file. |
| Derive it from each directory | Impossible. Replicas of two stripes share no random value, and a spare has none. |
| The operator passes a random id, as an option or in the cluster file | One pass per host. But with one node per host nothing is compared, so a former spare gets the id and spreads its trim offset. That once left 0 of 400 commits readable, and 0.3.0 prevented it. |
| Hosts exchange reports, and the id is a function of them | Two passes and a copy. Every host checks every directory before any is changed, and a run without the others' reports cannot invent an id. |

A review also proposed that every bootstrap write its id into the cluster file, which would remove most of `LogGuard`. That was not built: nodes start before the bootstrap, so every new
cluster would need a second distribution of the file, and a former host returns with its former file, so messages would still need the id.

## Details that were decided

- **All entries are compared, not samples.** The old check compared 16 at a time, and had [a bug](../bugs/identity/former-disk-with-empty-tail-replaces-commits.md) for that reason. A report takes 8 bytes per entry, and
  costs one read of the log. Samples of a small former log and a large current one need not overlap.
- **Unproven directories are adopted, without their trim offset and layout.** Refusing them would refuse most spares (`rule15_spare_needs_proof`), and a replaced replica can have the only copies.
- **The id -1 counts as none,** also in an `owner` file of 0.3.0. Such a cluster needs a new backup directory. Keeping -1 would have kept both backup issues.
- **Adopted ids are negative.** `docs/formats.md` promises that old transaction ids resolve. They carry -1, so they are accepted by adopted logs, and by no log that was created later.
- **A disk that has lost every copy of its id is refused,** where 0.3.0 compared its entries. That takes the loss of three files. The operator empties it, or adopts it in a stopped cluster.
- **A new directory is marked as empty.** In [seed 10216](../bugs/identity/damaged-new-disk-blocks-bootstrap.md) the state was lost and a log file unreadable before the bootstrap, which is also what a former disk can look like.
  An `owner` file with the id 0 tells them apart. It has one copy, so that no stale mark can outlive the first id.

## Wrong guesses

- I assumed that `storage.state` always has the id. In epoch 1 it had none for the first minute, because the bootstrap's seal precedes the id. The admission had hidden that, and
  `rejoinsAfterLossOfAllOwnerFiles` failed without it. A storage node now rewrites its state when it learns epoch 1.
- I first left an old replica without entries unadopted, as an empty directory. It then had no `owner` file at its first start, and an unreadable state file ended every incarnation.
- I planned to refuse any trim offset above that of the members. A spare that is stopped last can rightly have one, so only an offset beyond the log's end is refused.

## What remains

- If every true copy of an entry is lost, a former disk with another entry there looks like a replaced replica (`adoption-limit-all-copies-lost`). That is outside the failure model.
  Entries of those versions hold nothing that names their log, so only a second copy tells the two apart. Refusing both would lose the only true copies in `adoptsReplacedReplicaThatHasOnlyCopies`. `servesNoFormerEntryAfterLossOfAllTrueCopies` is expected to fail.
- A cut-off gateway of a former cluster sees what it would see in any partition, and so answers `STALE` reads.
- A bare position names no log. Feeds and conditions accept a `logId` with it.

## Measured

Local clusters of 0.1.0 and 0.2.0 ran `onsale`, and were killed. One run each: the command took 3.7 and 3.8 s for 585 MB of files in seven directories, and the reports had 0.6 and 0.9 MB.
`log verify` then found no difference in 23,000 and 35,000 offsets.

The package `server.identity` shrank from 1,310 to 773 lines, and 251 lines of its storage helpers are gone. The command and its comparison have 815 lines, so the total is about the same.
A review had estimated 1,000 fewer, without an exchange between hosts and without most of `LogGuard`.

## Rules of version 0.5.0

1. The log is that of the newest stored layout. Its **members** are the directories that store this layout, or that have run an incarnation which it or a proposed successor names.
2. The log keeps the id of a member that has one. Otherwise it gets a negative id from that layout's incarnations, which are random.
3. A directory is **proven** if it is a member, has the id, or shares a nonempty entry with a member. An entry without records can be equal in two logs.
4. Nothing is adopted if:
   - two directories hold different entries at one position (rule 1);
   - a directory has another id, or an epoch that no layout has reached;
   - an unproven directory has a layout or an entry of the newest epoch, a trim offset beyond the log's end, a read error, or any log on a node that the layout names;
   - no group of the layout has f+1 proven directories, because the layout itself may then be of a previous log.
5. Any other unproven directory, such as a spare's, loses its trim offset and released offset, and gets the newest layout, because other nodes would trust all three. It keeps its entries, which may be the only copies.
