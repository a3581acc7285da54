# An independent trial of the standby

Someone who had not written the [standby](../../docs/standby.md) followed its manual on real processes, read the code behind each promise, and aimed faults at it.
The trial found six defects. None was a wrong verdict, and no switchover lost a commit. Five concerned what follows a forced failover.

All runs shared one overloaded host, so they give no rates or times. Most started a checkpoint per 4 MiB of log instead of 256, to checkpoint and trim every few seconds.
A proxy between the clusters could cut or throttle the link, and normally added 80 ms per round trip. The history checks cut it with packet filters, and had no delay.

## Findings

| | Before | Control | After the fix |
|---|---|---|---|
| 1. A forced failover overtook every named feed. | A feed that was 5 commits behind got `POSITION_TRIMMED` within a second. Those commits were copied, so `export-lost` would omit them too. The gap counted as log entries. | A feed was complete after two switchovers. | Complete across the failover, a checkpoint and a restart of all nodes. |
| 2. `export-lost` failed although the log was intact. | The link was cut for 8 s, and the primary wrote a checkpoint and crashed. Its restarted readers had no verdicts below that checkpoint, so a quarter of the lost log could not be exported. If the link stayed cut after the restart, it also trimmed them. | With a small log and no checkpoint, 100 of 100. | 110 of 110, and 503 of 503 after a long cut with restarts. Counter values were right, and a further restart gave the same file. |
| 3. A former primary serves until it is deposed, and the manual only said "start it". | With the link cut it acknowledged 651 commits in 6.5 s. A Python client of both clusters read a sold seat as free, and 3 of 6 new Java clients committed there. Resumed from a pause with the link up, it acknowledged 3. | Restarted with the link up, it acknowledged none. | **The behaviour remains.** The manual now says to keep clients away until `status` shows `deposed`. |
| 4. After a failover, commits failed with "the disks are nearly full". | 84 calls in 2 s, with 60 GB free. The gap counted in the pace of checkpoints. | The same load on the fixed build, side by side. | None. |
| 5. The continuous backup at a standby exited. | With an empty directory it ended after 10 s, so nothing backed up the promoted cluster. | One that had a generation waited. | It waits. Its copy across two switchovers and a failover was restored. |
| 6. A standby that another had replaced could be forced. | It showed as healthy. Forcing it gave two healthy primaries, which both sold one seat. | Without `--force` it was refused. | Refused while its former primary answers, and a problem in `status`. |

Random faults found only the fourth. The others came from the manual's sentences, and from reading how the gap, the verdict history and the trim lease interact with the features around them.

## What held

| Test | Extent | Result |
|---|---|---|
| History check of Java, HTTP, Python and TypeScript clients of both clusters, with expiry, counters, idempotency keys, split commits and feeds | 4 runs, 156,289 calls, 19 switchovers. Kills, pauses, cuts, wipes, rollbacks and trims in both clusters; concurrent and opposed commands. The clusters differed in shards, stripes or tolerance, and one run evicted records. | No violation |
| The same check without a standby | 1 run, 18,758 calls | No violation |
| Forced failovers under Java, HTTP and Python load, each followed by the export and a new standby | 10 failovers, 164,610 calls. The primary was killed, paused, cut off or had just handed over. The command was killed or doubled, or the standby's nodes were killed. | Each acknowledged commit was either copied or among the 3,525 exported. No refused call applied, and no update was lost in the surviving history. |
| A fault right after the handover: either cluster or both killed, a cut of 13 s, a paused majority, a wiped node in each | 6 faults, 15,031 calls | A primary emerged without a command, once by a hand-back. No loss. |
| The manual, literally, with `local start` and TLS | Start, switchover, switchback, failover, export, and the former primary as the new standby. Swapped and equal files, repeated commands. | As documented. Grants and their revocation applied at the standby, and after its promotion. |
| Positions after a failover | Lost and copied versions, snapshots, ranges, minimum positions, transaction ids, idempotency keys and holds | As in the manual's table |
| A dead standby, and a primary with a disk of 700 MiB | 1 GB of writes over 15 and over 140 MB of records, each beside a cluster without a standby | No commit was refused. The disk held 485 against 346 MiB, and 577 against 575. Beyond the limit `export-lost` fails and names the position, and `--after` exports the rest. |
| `checkpoint` with the standby up and down | 3 commands | The primary trimmed. The standby caught up and was promoted. |

## Open

- Finding 3 rests on the operator. HTTP and Python clients hold no term, and a new Java client takes the first cluster that serves it.
- The primary's `status` is healthy while its standby is dead, although it then keeps up to half of its disks for 24 hours. No command ends a pairing. After the trial, `status` got that problem, and `standby stop` was added.
- When the former primary is created anew as the standby, its continuous backup keeps waiting with the old directory instead of exiting. Give it a new one.
- `access list` and `table list` at a standby fail only after 10 s.

## Not tested

The rate of 50,000 commits/s and its lag, the duration of a switchover, and the effect of a slow standby on the primary's latency. Power loss, a full disk at the standby, wrong clocks, a joint rollback of the primary,
changes of the topology, rotation of the authority, and an upgrade with a pair. TypeScript clients across a forced failover, and TLS together with faults under load.
