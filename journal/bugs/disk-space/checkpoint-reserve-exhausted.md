# checkpoint-reserve-exhausted

**Found in** the project's own records ([rolling-checkpoints.md](../../decisions/rolling-checkpoints.md#the-reserve)).

**How it showed.** In the simulator, the disks are full and both readers are killed after the first chunks of each slice. Each failure takes 60 to 150 KB
of the 7.9 MB that three replicas have free. After 120 failures the readers run undisturbed, and puts are still refused a minute later. The smallest number of failures that has this effect was not measured.

**Causes.** Only a trim frees the chunks of an abandoned slice, and a trim needs a complete cycle, which no longer fits. Every attempt had the same size, so none completed.
And a restarted reader began a slice while it was still up to 4,096 offsets behind, so it did not know its predecessors' chunks and manifests.

**Fix.** After n abandoned slices, the next has 1 / (n + 1) of the size, so attempts soon complete, and the waste grows with the logarithm of n. That alone changed nothing, because of the
second cause: on full disks, a reader now [replays what is released](checkpoint-takeover-starves-on-full-disks.md) before it starts a checkpoint. In the test the cycle completes within 40 failures. Halving was not tried: it would soon give a manifest for every few records.

**What remains.** The tables and a single partition cannot be divided, so if they are most of a checkpoint, the reserve still covers one failure. Reclaiming abandoned chunks would need a new format of the log files.
So would resuming them: a chunk has no index, so a successor cannot tell whether one in the middle was lost, and no digest has confirmed its predecessor's records. Neither was built.

**Test.** `SpaceLimitScenarioTest.resumesCommitsAfterManyFailuresOfOneCheckpoint`. `resumesCommitsAfterManyFailuresOfCheckpointOfOnePartition` is expected to fail.

**Since [checkpoints are files](../../decisions/file-service.md),** its test in `SpaceLimitScenarioTest` passes, and the known issue is closed.
