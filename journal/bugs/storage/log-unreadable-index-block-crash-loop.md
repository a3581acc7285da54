# log-unreadable-index-block-crash-loop, unreadable-state-file-stops-node, replay-unreadable-state-remedy-fails

**Found by** an independent tester (a model), log and disks. One block of an index file, `storage.state`, `layout` or `storage.budget`
returned EIO. Every incarnation of that node failed, and after a stop of all nodes the cluster waited for it.

**Cause.** Start-up rebuilt the index over the old file. Its last block is partial, so the kernel read it first, and the write failed.
`StateFile` let a read error end the incarnation. The test's disk failed reads only, so a test of an unreadable index passed.

**Fix.** An index file is deleted before it is written. An unreadable budget or `owner` file counts as missing.

**Undone.** An unreadable `storage.state` or `layout` file also counted as missing at first, and was renamed so that an operator could bring it back. That took a read error for a
loss. One tester [erased whole logs](core-transient-read-error-erases-log.md) with it. After that was guarded, another (replay-unreadable-state-remedy-fails) showed that errors of only
that file, or of a random 40% of all reads, still left the cluster refusing for good: the start in between had deleted an empty log file and reset the progress files, so the renamed
state no longer fitted. That is worse than a node that does not start, so these two files end the incarnation again. The message now names the file and the remedy.

**Second copy** (unreadable-state-file-stops-node). Both files now repeat their envelope from the next block on, and either copy suffices. A second file would have added
an fsync to every seal and vote, and could differ from the first after a crash. Earlier builds ignore the bytes after an envelope, so the versions stay. The first attempt always wrote
the copy, and a start on a full disk failed; it is now omitted there.

**Both copies.** The node still waited for an operator then, although one damaged disk is within the tolerance. What the undone fix lacked was evidence that the error is this node's alone.
`StateFileRepair` reads the file again every 2 s, and deletes it once F+1 members of its groups have reported their start records, in [a layout that is not stale](../identity/disks-stale-layout-deletes-unreadable-files.md). A node that waits reports none, so errors on
more than F nodes delete nothing. Waiting until the cluster serves without the node was rejected, because after a stop of all nodes it never does. It costs one message type,
`StartRecordQuery`. A directory without an `owner` file, as at an upgrade, needs its state to prove its log, and still waits for the operator.

**Tests.** `RecoveryTest.losesNothingToUnreadableHeaderOrIndexFile`, whose disk now also fails a partial write to an unreadable block, `startsWithUnreadableBudgetFile` and
`losesNothingToTransientReadErrorOfStateFile`. `keepsEntriesAfterLastingReadErrorOfStateFile` covers the copy, and `UnreadableStateScenarioTest` the deletion.
