# restore-prefers-truncated-generation

**Found by** a model, as a lead that the test below confirmed.

**Symptom.** `restore` failed on a short file, although an intact predecessor covered the same position.

**Cause.** `RestorePoint` chose the newest generation by its manifest alone.

**Fix.** Among the generations that cover the position or time, it prefers the newest with complete files. The position does not change, so a restore of the latest position still fails if only a truncated generation has it.

**Cost.** One `stat` per file. After damage that keeps a file's size, `--from` must name the predecessor's directory.

**Test.** `BackupSeriesTest.restoresFromPredecessorOfTruncatedGeneration`.
