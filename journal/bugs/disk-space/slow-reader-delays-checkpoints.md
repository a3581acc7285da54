# One slow reader made every checkpoint late

**Found by** a developer (a model), from the runs at full size.

**How it showed.** A restart replayed 4.6 to 5.0 GB, where the bound was 3.7 GB. After a reader's loss, the disks reached 93%.

**Cause.** Its replica took over only at the deadline, each audit waited for it, and its uploads held both downloads of a storage node.

**Fix.** See [the decision](../../decisions/replay-distance.md#why-checkpoints-were-late).

**Test.** `SlowWriterScenarioTest`.
