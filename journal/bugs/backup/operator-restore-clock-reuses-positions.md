# Restored logs reused positions after one wrong clock

Report: operator-restore-clock-reuses-positions, by an independent tester (a model) of the operator's tools.

**How it showed.** After one restore from a host whose clock was an hour ahead, two later restores started at the same offset, and an old version
matched another value. With a slow clock a restored log started below the lost one, and with a clock 41 years ahead the command hung.

**Cause.** The start offset came from the clock of the one host that ran `restore`. If that offset was not above the backup's, the result was a constant.

**Fix.** The time is that of a majority of the new cluster's clocks. If the backup's log was ahead of the calendar at the backup's last time, the
start is the calendar's offset plus whole margins of 2^40, so it grows with time in every case. A time beyond the range of offsets is refused with a message.

Refusing every time before the backup's was rejected: after a cluster with fast clocks, it would block the recovery for as long as the error.

**Cost.** None. What remains needs most clocks of a cluster to be wrong: a restore then cannot know of an earlier restore at a later time, because nothing records it.

**No fix is possible for that** from what a restore has. Take one backup, and a new cluster whose clocks read T. In one execution they are right, and this is the first restore. In another they
are behind, and a lost cluster was restored from the same backup when its clocks also read T. The inputs are equal, so no rule starts above its own earlier result.

| Further input | Why not |
|---|---|
| A list of restores in the backup's directory | The directory can be read-only or a copy. Without a clock, each entry must also add the margin of 2^40, which exhausts the offsets after about 100 drills. |
| The clock of the host that runs `restore` | It was the first bug, and the larger of two times is wrong whenever either is fast. |
| A random start | Old versions would rarely match, but old feed and minimum positions would lie above the new log in half of all cases. |
| Refusing if that host and the cluster disagree | One wrong clock would block a recovery again, and the two executions stay equal if the host shares the cluster's time source. |
| A minimum position from the operator | Only the lost cluster knew its last position. |

**Times before the backup's end** are visibly wrong, so the argument above does not cover them. But the restore cannot tell slow new clocks from fast former ones. Four rules were computed for five cases, each with the backup of a log
that a restore began. A cell says whether the new log starts above the earlier one.

| Case | The first fix | A margin before the backup's time | The later of both times | A margin in every restore |
|---|---|---|---|---|
| The clocks are behind by almost the log's age | no | yes | yes | yes |
| The former clocks were fast, and two restores lie around the backup's time | no | no | yes | no |
| A restore with clocks an hour before the backup's time, then one with right clocks | yes | no | yes | yes |
| Two restores before the backup's time | yes | yes | no, the same offset | yes |
| A restore, then one of an older backup, all clocks right | yes | yes | yes | no |

The table counts a lower start like a reused position, but only the first case reused any. With a margin, two logs are at least 2^40 offsets apart, so an old version does not match, and an old feed position is refused as not reached.
So a second fix, by a developer (a model), starts at least one margin above the backup whenever the clocks are before its time. That repairs the first case. The third changes only for a log that was restored within the last 99 days.

No rule passes all five. By the fifth case, a restore with plausible clocks must start at the calendar. By the first, one with clocks before the backup's time must leave room for any growth of that log, which soon exceeds the calendar.
A restore of the second kind that precedes one of the first kind is the second or third case.

**The tester's second script** still reports that the new position "is below" the old one, although it prints a larger one. It uses that message for any failure, and also expects a read with the
lost cluster's minimum position to succeed. That read is now refused [on purpose](restore-minimum-position.md), because the commit is absent.
`RestoreTest.reachesOnlyMinimumPositionsThatRestoresInclude` covers it.

**Tests.** `StartOffsetsTest`; `ArchitectureTest.forbidsWallClockOfHostInBackups` no longer exempts `Restore`.
The second case of the table and the impossible one are expected failures of `StartOffsetsTest`. `RestoreWithSlowClockTest` checks that the log id detects the impossible case.
