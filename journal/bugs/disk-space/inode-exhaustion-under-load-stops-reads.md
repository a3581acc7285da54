# inode-exhaustion-under-load-stops-reads

**Found by** an independent tester (a model), on real processes. 0.4.0 has it too. It is **open**.

**How it shows.** Another program takes all free inodes of two of three storage disks. After one checkpoint of 1,000 partitions, both nodes fail at each start, and all reads fail until inodes are freed. No commit is lost.

**Cause.** A write of the state needs an inode for its temporary file, and takes that of a pool file or of the reserve. The rename frees one again, which the next checkpoint file, index or log file takes for good.

**Attempt.** A developer (a model) wrote a check that deletes a new checkpoint file unless the reserve exists or a probe file can be created. It was dropped, because it covers one of four kinds of file.
A new log file takes the reserve on purpose, since a failover needs one, and indexes and copies of a tail take any free inode. A fix must count inodes in `SpaceMonitor`, as it counts bytes, and report the disk as full while some remain.

**Tests.** `SpaceLimitScenarioTest.keepsInodeForStateAfterPoolIsUsedUp` is expected to fail, and passes with free inodes. The reproduction has this file's name.
