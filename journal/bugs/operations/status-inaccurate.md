# status-inaccurate

**Found by** the project's own audits ([first](../../measurements/independent-audit.md), [second](../../measurements/independent-audit-0.2.0.md)). It is three reports.

**Advice to start running nodes.** After the loss of two disks, the problems that followed the refusal advised starting nodes and waiting for an
epoch change. The remedy of a short group was one text for all causes. It now tells a refusal, a missing quorum, restarted members and a vacancy apart, and names
only nodes that are down. Test: `LostHostScenarioTest.advisesNoStartOfRunningNodesAfterLossOfTwoDisks`.

**An outage for 8 s after the first commit.** This was not reproduced. It followed a power loss, while the readers of several shards replayed. A
commit needs only the readers of its shards, and `available` needs all, so the observation fits a correct status.

**Faults that only a commit would show.** Replicas that were cut off from the sequencer went unnoticed while the cluster was idle. Their
[silence is now reported](false-health-of-cut-off-nodes.md), and too many of them clear `available`. Probing with commits was not needed: the gateways'
read barriers already test every other link of a commit. A disk that hangs shows at its next write, which the periodic rewrite of its state file provides.
Test: `HealthScenarioTest.reportsOutageOfIdleClusterWhoseReplicasAreCutOff`.
