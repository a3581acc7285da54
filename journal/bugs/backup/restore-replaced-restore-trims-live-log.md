# restore-replaced-restore-trims-live-log

**Found by** an independent tester (a model) of the fences.

**Symptom.** A restore that another had replaced still advanced the offsets and trimmed the log of the serving cluster. Recent feed positions got 410. No record was lost.

**Cause.** The fence excludes only the commits of the replaced restore. `Restore.advanceOffsets` sends administrative requests, which carry no fence, and after a takeover the last
fenced commit preceded the whole first pass of the replay.

**Fix.** A fenced commit precedes each of the two requests. The offset is chosen before the first, so a restore that takes over later chooses a higher one, and the late request changes nothing.
The failure now says "another restore has replaced this one".

The search for the same mistake found that a takeover ended a running restore before it had read its own backup, which might be damaged. It now replays that backup first.
Taking over within the first pass would save the replay, but would hold two shards in memory.

**Second fix,** by a developer (a model). A process that was suspended between a check and its request still sent that request, and a suspended reader still appended it. So the receiver's check cannot decide either.

| Step | Decided by |
|---|---|
| The gap | Paxos. The request names an epoch that the command read before a fenced commit, and applies only to its successor. A later takeover ends that epoch with its own gap. |
| The checkpoint, the reset and the import of log time | Replay. The entry holds the fence's value, which never returns. |

A late gap can still apply before the takeover has its own, behind the fence, where no client sees it. Both rules need cluster version 6, which every new cluster has.

**Cost.** A takeover replays its backup twice.

**Tests.** `InterruptedRestoreTest.replacedRestoreLeavesLogOfServingCluster` and `damagedBackupDoesNotEndRunningRestore`. In `RestoreScenarioTest`, `ignoresLateGapOfReplacedRestore`, `trimsOnlyForRestoreThatHoldsFence` and `ignoresLogTimeOfReplacedRestore`. `LogTimeReplayTest.changesLogTimeOnlyForRestoreThatHoldsFence`. `restore_takeover_model.pml` has three mutants for it.
