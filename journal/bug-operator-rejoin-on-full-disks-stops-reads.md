# operator-rejoin-on-full-disks-stops-reads

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Another program left 3 MiB on two of three replicas. Reads worked until one of the two was restarted, and then failed until space was freed.

**Cause.** The rejoin sealed the epoch. An unreleased entry was on the third replica only, and no other had space for its copy.
The planner avoided such a seal only if the change merely removed members.

**Fix.** A replica reports whether it accepts copies, and no optional epoch change starts unless enough current or planned members do. "Full" would have been the
wrong condition, because a cluster that still accepts deletes must let a restarted member rejoin. `status` says that the change waits for space.

**Open: failover-on-exhausted-disks-stops-reads.** A failover cannot be put off, and waits for the copy. It can neither drop the entry, which a member that has not replied or has
restarted may have acknowledged, nor keep it on one disk, because readers would then see a commit that one fault loses. A remedy needs space that is allocated in advance for all entries in flight.

**Tests.** `MembershipScenarioTest.servesReadsWhileRejoinWaitsForSpaceToCopyEntries`. Its `servesReadsAfterFailoverWithoutSpaceToCopyEntries` is expected to fail.
