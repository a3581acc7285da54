# A restore to a time stopped at a clock jump

**Symptom.** The clocks jumped a year ahead and were corrected. `restore --time` with any later time restored the state before the jump, and reported success.

**Cause.** The search ended at the first entry with a later time. Only what follows that entry shows that its time was wrong.

| Option | Result |
|---|---|
| Restore through the last commit that is not later | One delayed batch, or clocks that were behind, would include the very commit that the operator wants to undo. |
| Refuse whenever commit times descend | A gateway can hold a stamped batch during a whole outage, so right clocks would cause refusals. |
| Store the resets in the manifest | Saves reading, but changes the format for a rare command. |
| **Read on, and trust only resets and the generations' last times** | Chosen. Both are fresh readings of a majority of clocks. |

**Fix.** The search starts again at a reset that is not after the requested time. It refuses if the time at which it stopped is over 10 s above a later
generation end, or above any time between there and a reset. The margin exists because a backup reads its last time before its last position.

**Cost.** `restore --time` reads the log files from its generation to the end of the backup. Damage after the point does not fail it.

**What remains** after [the second fix](../../decisions/backup-under-clock-jumps.md) is a jump after which no stored reading is lower. **No fix is possible for that,** also with more readings.

| Further evidence | Why it does not decide |
|---|---|
| Each node's monotonic clock | It ends with its process, and may stop in a suspension. A cluster that is off for an hour has the same readings as one that restarts at once with clocks an hour ahead. A time within that hour includes the next commit only in the second case. |
| The same, in a node that keeps running | It shows the jump, but not which side is right. If the clocks stay ahead, every later time is wrong too, as if they had been wrong from the start. Refusing all those times would also follow each correction of slow clocks. |
| The clock of the backup's host | It can share the cluster's time source, and a single backup sees no commit when it happens. |

**Tests.** `TimeSearchTest`, in which `includesCommitWhoseJumpNoLaterReadingShows` is expected to fail, and `ResetTimeTest.restoresTimeAfterResetAndRefusesTimeBetweenJumpAndReset`.
