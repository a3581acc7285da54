# drain-waits-for-slow-spares

**Found by** an independent tester (a model) of the log.

**Symptom.** Two of five storage nodes took 1.2 s per fsync. `drain` of a fast replica timed out after 70 s with only "node=s1 is still a member; failures=[]". With one slow node it took 11 s.

**Causes,** traced in the simulator.

- `Candidate.isUnsuitable` means full, slow or drained, and `Placement.replaceUnsuitableMembers` replaces no unsuitable member by an unsuitable spare. That keeps slow nodes from replacing each other, but also keeps a drained member.
- `MonitoredDisk` lowers its score only when a task completes. A replica that was replaced for its slow disk is idle, so it still counts as slow after the disk has recovered.

A wrong guess was that any spare with a slow disk triggers it. One that has always been idle never counts as slow.

**Fix of the second cause.** A spare that counts as slow rewrites its state file every 10 s, so it counts as fast 50 s after its disk has recovered. `drain` names the spares whose disks are slow or full.

**Cost.** A disk that is slow only under load becomes eligible sooner. The rewrite of every 60 s cleared it after 5 minutes. A very slow spare [fails `/ready` more often](../failure-detection/probe-repeats-disk-stalls.md).

**Fix of the first cause.** A member that is being drained accepts a slow spare, if F+1 other members are complete and fast, so that no commit waits for the slow disk. Otherwise `drain` still waits, on purpose, and names the spares. Until its repair ends, the slow replica protects nothing, which is why the drained disk is kept until `drain` returns.

An earlier experiment let any member that `wasDrained` accept any spare. That flag outlasts a restart, so two slow nodes could keep replacing each other, and a second slow member made every commit slow.

**Tests.** `SlowSpareScenarioTest`, `PlacementTest.usesSlowSpareOnlyForDrainedMemberBesideFastQuorum` and `RedundancyTest.namesSlowSpareThatDelaysDrain`.
