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

**What remains.** Without a reset, a jump leaves no trusted evidence once real time has passed it. A time within a jump of up to 10 s is off by as much.

**Tests.** `TimeSearchTest`, `ResetTimeTest.restoresTimeAfterResetAndRefusesTimeBetweenJumpAndReset`.
