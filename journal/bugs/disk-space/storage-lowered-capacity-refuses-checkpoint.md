# storage-lowered-capacity-refuses-checkpoint

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** After `log_capacity_mib` was set to about the size of the untrimmed log, all writes failed and `checkpoint` timed out, with 5 MB of records and 50 GB free.

**Cause.** The setting also capped the reserve, so the checkpoint that alone could shrink the log had no space.

**Fix.** A node that starts full may exceed the setting by the reserve of one checkpoint, if the file system has that space and the data fits the setting. That ends when it is no longer full. Ordinary commits never use it.

**Test.** `FullDiskScenarioTest.resumesAfterCapacityIsSetNearSizeOfLog`.

**Cost.** A node that restarts while it is full can use more than its configured size until the next trim.
