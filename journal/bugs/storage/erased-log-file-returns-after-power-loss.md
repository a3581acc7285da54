# erased-log-file-returns-after-power-loss

**Found by** an independent tester (a model), by reading, and reproduced in a unit test. **Fixed.**

**Symptom.** After a power loss, a log file that a trim had deleted was back, with its deleted values, until the node had started again.

**Cause.** `FilePool` deleted trimmed files without a sync of the directory.

**Fix.** It syncs after each such deletion.

**Test.** `TrimTest.keepsTrimmedFilesDeletedAcrossPowerLoss`.

**Cost.** One background fsync per deleted file. A busy log reuses its files instead.
