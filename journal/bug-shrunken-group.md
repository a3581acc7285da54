# shrunken-group

**Open. Found in** the project's own records ([reconfiguration](reconfiguration.md#shrinking-groups)).

**Symptom.** Without a spare, a member that is silent for 1 s is dropped. If another member dies before it has rejoined, commits stop, although F+1 nodes run.
In the simulator, a paused member needed 1.1 s from its resumption to full replication.

**Cause.** The dropped node counts towards no quorum, and the epoch change that would add it needs a quorum of the shrunken group.

**Fix.** None was tried. A faster rejoin only narrows the interval. Keeping the silent member closes it for a pause, but then the restart of any other member leads to
[dead-host-plus-restart](bug-dead-host-plus-restart.md).

**Tests.** `SuccessiveFaultsScenarioTest.commitsIfReplicaDiesWhenDroppedOneResumes` and `commitsIfLayoutServerDiesWhenDroppedOneResumes`, expected to fail.
`commitsIfMemberDiesAfterDroppedMemberHasRejoined` is their control.
