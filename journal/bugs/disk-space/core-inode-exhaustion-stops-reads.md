# core-inode-exhaustion-stops-reads

**Found by** an independent tester (a model) of the core.

**How it showed.** Another program took all inodes of two storage disks. Within 60 s both nodes failed with "No space left on device", so did every
later incarnation, and reads timed out.

**Cause.** The free space counts only blocks. The periodic rewrite of the state creates a file, and so does a start.

**Fix.** Below 64 free inodes, each counts as 64 KiB of free space. So every rule for full disks applies, to storage nodes and layout servers alike: the reserve is released, optional writes
are skipped, and `status` names the node. A storage node's reserve also holds 16 inodes, because one does not suffice for a start.

Catching the error was rejected. Java reports it only as a message, and each place that creates a file would need its own way to continue.

**Cost.** One more `statvfs` per poll, and 16 empty files. A file system that reports a limit of inodes and wrongly none free counts as full.

**Limits.** As with blocks, the other program can take what the reserve releases. Each start uses two inodes. A directory of 0.2.0 has no reserve of them, so without any its upgrade fails at each start; the error says that the file system has no free inodes. A quota of inodes is [invisible](core-disk-quota-stops-cluster.md).

**Tests.** `SpaceLimitScenarioTest.servesReadsWithoutFreeInodes` and `startsStorageNodeWithoutFreeInodes`. `InodesTest` uses a real file system.
