# log-full-replica-blocks-seal-despite-spares, core-full-replica-reported-as-repairing

**Found by** independent testers (models) of the log and of the core.

**How it showed.** With one full and one dead replica, an optional repair sealed the epoch, which stopped reads, and never finished, even with two spares.
With only the full one, `status` advised waiting for its repair.

**Cause.** Unreleased entries need F+1 copies, which went only to the old members. `status` named full disks only when they stopped commits.

**Fix.** Copies also go to the planned members of the stripe, as the model already allowed. A change that only removes members does not start while a
stripe lacks disk space. A full member is a problem of its own.

**Cost.** A dead member stays in the layout until a spare or space is there.

**Tests.** `ReconfigurationTest.copiesUnreleasedEntryToSpareIfRemainingMemberIsFull` and
`MembershipScenarioTest.keepsEpochWhileOneReplicaIsFullAndOneIsDownAndThenUsesSpares`. The first version of the latter filled the disk under load, which restarted the replica instead.
