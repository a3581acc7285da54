# operator-rejoin-on-full-disks-stops-reads

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Another program left 3 MiB on two of three replicas. Reads worked until one of the two was restarted, and then failed until space was freed.

**Cause.** The rejoin sealed the epoch. An unreleased entry was on the third replica only, and no other had space for its copy.
The planner avoided such a seal only if the change merely removed members.

**Fix.** A replica reports whether it accepts copies, and no optional epoch change starts unless enough current or planned members do. "Full" would have been the
wrong condition, because a cluster that still accepts deletes must let a restarted member rejoin. `status` says that the change waits for space.

## failover-on-exhausted-disks-stops-reads

A failover cannot be put off, and waited for the copy. It can neither drop the entry, which a member that has not replied or has
restarted may have acknowledged, nor keep it on one disk, because readers would then see a commit that one fault loses.

**Cause.** Copies stopped at 16 MiB, like markers. Nothing but seal and trim could use that space, and they need a few blocks.

**Fix.** Copies stop at 2 MiB. The reserve file has 8 MiB instead of 2, so 6 MiB of copies also fit after another program has taken every byte.
An inode counts as 256 KiB instead of 64, or a replica with 50 free inodes would delete and create its reserve in turn.

In the tester's scenario with a restart of the sequencer added, all six reads failed before the fix, and none after it. With no byte left, both builds passed in one run each; the old one apparently needed no copy.

**Cost.** Each storage node writes and holds 6 MiB more.

**What remains.** Reads still wait if the missing copies exceed that space, or if the other program takes the released reserve too. No reserve of a fixed size covers every
backlog of a failover. Writing the copies into the preallocated part of the log file was not tried: a start begins new files, and on Btrfs an overwrite needs space too.

**Tests.** `MembershipScenarioTest.servesReadsWhileRejoinWaitsForSpaceToCopyEntries` and `servesReadsAfterFailoverWithoutSpaceToCopyEntries`.
`servesReadsAfterFailoverWithoutFreeBytesAndFreeFiles` is expected to fail.
