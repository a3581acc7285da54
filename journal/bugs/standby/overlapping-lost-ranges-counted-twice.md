# Overlapping gaps of two failovers were subtracted twice

**Reports.** overlapping-lost-ranges-counted-twice. Found by an independent tester (a model), by reading.

**Symptom.** None was seen. `SharedHistory.countEntries`, which paces checkpoints and decides whether a feed can cross a gap, could become negative.

**Cause.** A standby that is promoted by force before it has copied an earlier gap starts its own gap below that one.

**Fix.** Each range counts only below the start of the next.

**Cost.** None.

**Tests.** `SharedHistoryTest`.
