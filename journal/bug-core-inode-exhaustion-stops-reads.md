# core-inode-exhaustion-stops-reads

**Found by** an independent tester (a model) of the core.

**How it showed.** Another program took all inodes of two storage disks. Within 60 s both nodes failed with "No space left on device", so did every
later incarnation, and reads timed out.

**Cause.** The free space counts only blocks. The periodic rewrite of the state creates a file, and so does a start.

**State.** Open.

**Test.** `SpaceLimitScenarioTest.servesReadsWithoutFreeInodes`, expected to fail.
