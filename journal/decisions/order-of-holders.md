# The order in which holders of the log yield

## Problem

Feeds, backups, loading readers, a standby and a deposed primary each need something that a checkpoint has replaced. `LogTrimmer` had a path for short space that skipped most of them, and the fullest single replica selected it.
So one tolerated fault deleted the only copy of 707 commits, overtook a backup, and refused 63% of the puts. The options were compared by argument, and only the chosen ones were built.

## The order

One method raises the offsets. Space is that of the F+1 emptiest running replicas of the fullest stripe, because commits need no others.

| Use of the capacity | Yields | Why there |
|---|---|---|
| 50% | The log of feeds and of an absent standby beyond that share | It is warned about, and checkpoints plan with the other half. |
| 75% | The delay for loading readers, and leases | These holders can start again from the newest checkpoint. |
| 94% | What a reader [needs to load or to catch up](../bugs/disk-space/restore-restarts-on-small-disks.md), from version 6 on | It would lose all its progress. The margin covers late reports. |
| Full | The rest of the feeds' and the standby's log | A feed must never stop commits. |
| Never | A former primary | It takes no commits, so space gains nothing. |

Letting feeds yield only after some seconds of full disks would survive a restart beside a full replica. It was rejected, because the feed would stop commits for that long.

## The capacity for which checkpoints are planned

| Option | Result |
|---|---|
| The smallest replica, as before | A full one makes every checkpoint late. |
| The (F+1)th largest | A replica of the recommended size fills beside two larger ones, although more frequent checkpoints would keep it. |
| Omit the replicas that are full now | The replica has space after each trim, and the refusals return until it is full again. |
| **Omit those below twice a checkpoint or 256 MiB, unless the quorum has little more** | Chosen. The limit is about the capacity of the smallest disk for which the manual promises no refusals. No message changes, so readers of 0.4.0 follow it too. |
