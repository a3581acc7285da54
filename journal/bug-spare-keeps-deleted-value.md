# spare-keeps-deleted-value

**Found by** an independent tester (a model) of the operator's tools, once in four runs. A second one reproduced it. **Open.**

**How it showed.** After the manual's steps for erasure, `restart` and then `checkpoint`, a deleted value was still in a storage node's log file, although `untrimmedNodes` was empty.

**Cause.** A trim deletes only finished files, and the restart is what finishes them. A spare that joins after its own restart copies the old entries into its new, open file.
A slow start of the next node is enough to make it join. The first guess, from reading, was that the manual already allowed this; it does not.

**What helps.** A checkpoint before the restart trims the old entries, so no repair copies them. The manual has that step. The real fix, to finish the open file
before a requested checkpoint, was not tried. To finish it at the trim would be too late, because it then holds the checkpoint too.

**Tests.** `ErasureScenarioTest`: the failing order, which is expected to fail, the same without a spare's joining, and the order with two checkpoints.

## Errors of the text

The second tester also found four false statements in the guarantees, which were corrected there. The longest time to live is 36,500 days, not 100 calendar years. Snapshots shorten at half
the memory limit if that is below 384 MiB. Clocks decide which reads wait for an overdue record's delete. Two known issues limit reads and deletes on full disks.
