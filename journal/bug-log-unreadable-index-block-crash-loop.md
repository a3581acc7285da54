# log-unreadable-index-block-crash-loop

**Found by** an independent tester (a model), log and disks. One block of an index file, `storage.state`, `layout` or `storage.budget`
returned EIO. Every incarnation of that node failed, and after a stop of all nodes the cluster waited for it.

**Cause.** Start-up rebuilt the index over the old file. Its last block is partial, so the kernel read it first, and the write failed.
`StateFile` let a read error end the incarnation. The test's disk failed reads only, so a test of an unreadable index passed.

**Fix.** An index file is deleted before it is written. An unreadable state file counts as missing, like one that fails its checksum.
It is renamed to `NAME.unreadable` first, because the error may be transient, and the next write would destroy the only start records.

**Tests.** `RecoveryTest.losesNothingToUnreadableHeaderOrIndexFile`, whose disk now also fails a partial write to an unreadable block, and
`RecoveryTest.keepsEntriesAndOldFileAfterUnreadableStateFile`.
