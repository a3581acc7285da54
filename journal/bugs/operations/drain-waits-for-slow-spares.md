# drain-waits-for-slow-spares

**Found by** an independent tester (a model) of the log.

**Symptom.** Two of five storage nodes took 1.2 s per fsync. `drain` of a fast replica timed out after 70 s with only "node=s1 is still a member; failures=[]". With one slow node it took 11 s.

**Causes,** traced in the simulator.

- `Candidate.isUnsuitable` means full, slow or drained, and `Placement.replaceUnsuitableMembers` replaces no unsuitable member by an unsuitable spare. That keeps slow nodes from replacing each other, but also keeps a drained member.
- `MonitoredDisk` lowers its score only when a task completes. A replica that was replaced for its slow disk is idle, so it still counts as slow after the disk has recovered.

A wrong guess was that any spare with a slow disk triggers it. One that has always been idle never counts as slow.

**Fix of the second cause.** A spare that counts as slow rewrites its state file every 10 s, so it counts as fast 50 s after its disk has recovered. `drain` names the spares whose disks are slow or full.

**Cost.** A disk that is slow only under load becomes eligible sooner. The rewrite of every 60 s cleared it after 5 minutes. A very slow spare [fails `/ready` more often](../failure-detection/probe-repeats-disk-stalls.md).

**Open.** `drain` still waits while every spare is slow. As an experiment, a member that `wasDrained` accepted any preferred spare, and all three tests passed. That was not kept.
It gives up a complete, fast replica for one whose repair may never catch up, and with a second slow member every commit waits for a slow disk. `wasDrained` also outlasts a restart, so two such slow nodes could keep replacing each other.

**Tests.** `SlowSpareScenarioTest`, whose `drainsReplicaToSlowSpare` is expected to fail, and `RedundancyTest.namesSlowSpareThatDelaysDrain`.
