# restore-replaced-restore-trims-live-log

**Found by** an independent tester (a model) of the fences.

**Symptom.** A restore that another had replaced still advanced the offsets and trimmed the log of the serving cluster. Recent feed positions got 410. No record was lost.

**Cause.** The fence excludes only the commits of the replaced restore. `Restore.advanceOffsets` sends administrative requests, which carry no fence, and after a takeover the last
fenced commit preceded the whole first pass of the replay.

**Fix.** A fenced commit precedes each of the two requests. The offset is chosen before the first, so a restore that takes over later chooses a higher one, and the late request changes nothing.
The failure now says "another restore has replaced this one".

The search for the same mistake found that a takeover ended a running restore before it had read its own backup, which might be damaged. It now replays that backup first.
Taking over within the first pass would save the replay, but would hold two shards in memory.

**What remains.** A process that is suspended exactly between a check and its request, for the whole of another restore, still sends that one request. It equals a `sealstore checkpoint`,
or a gap if its backup's log was ahead of the calendar. Only a fence in the layout servers and readers would exclude that, which is a protocol change for an effect that subscribers must handle anyway.
A later design, not built, had each request name the epoch that preceded its check, since the replacing restore's gap starts a higher one. It changes four messages, and only moves the window:
a reader that is suspended instead of the command still accepts the request under its former layout. Replay itself would have to decide these entries.

**Cost.** A takeover replays its backup twice.

**Tests.** `InterruptedRestoreTest.replacedRestoreLeavesLogOfServingCluster` and `damagedBackupDoesNotEndRunningRestore`.
