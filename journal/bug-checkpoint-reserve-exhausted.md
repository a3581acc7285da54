# checkpoint-reserve-exhausted

**Found in** the project's own records ([rolling-checkpoints.md](rolling-checkpoints.md#the-reserve)).

**How it showed.** In the simulator, the disks are full and both readers are killed after the first chunks of each slice. Each failure takes 60 to 150 KB
of the 7.9 MB that three replicas have free. After 120 failures the readers run undisturbed, and puts are still refused a minute later. The smallest number of failures that has this effect was not measured.

**Cause.** Only a trim frees the chunks of an abandoned slice, and a trim needs a complete cycle, which no longer fits.

**State.** Open. Abandoned chunks share files with batches, and repair would copy them back, so reclaiming them needs a new format of the log files.
Halving the slice after each failure would bound the waste by two slices, until a slice is one bucket. Both are reasoned, and neither is built.

**Test.** `SpaceLimitScenarioTest.resumesCommitsAfterManyFailuresOfOneCheckpoint`, expected to fail.
