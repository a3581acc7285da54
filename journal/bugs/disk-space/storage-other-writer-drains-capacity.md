# storage-other-writer-drains-capacity

**Found by** an independent tester (a model), on real processes. **Open.**

**Symptom.** Another program filled each file system and retried every 0.1 s. In two minutes the nodes' allocated space fell from 520 MiB to under 70 MiB, and puts and deletes failed. No data was lost.

**Cause.** A node moves space between its files by deleting one and allocating another. `ReserveFiles.runWrite` frees a whole pool file for a few blocks, and obsolete files return to the pool only at its next step. The other program takes whatever is free meanwhile.

**Fix.** None was tried. Shrinking a pool file and allocating again at once would only slow the loss. To end it, state files must be written in place, stored files made from pool files, and deleted ones zeroed without freeing their blocks.

**Test.** `FullDiskScenarioTest.keepsCapacityBesideProgramThatTakesAllFreeSpace` is expected to fail.
