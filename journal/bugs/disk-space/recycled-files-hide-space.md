# recycled-files-hide-space

**Found in** the simulator: `InterruptedCheckpointScenarioTest.reclaimsOverwrittenRecords` failed with 2 to 4 of 80 seeds.

**Symptom.** After power losses during a checkpoint on full disks, puts were refused for good, although the data fitted.

**Cause.** It looked like [checkpoint-reserve-exhausted](checkpoint-reserve-exhausted.md), but the checkpoint had completed. A file's capacity follows the disk's, which had fallen.
A recycled file kept its size of 131 KB and was filled only to the new capacity. The rest counted neither as stored nor as free, so the disk's capacity fell further: from 2.8 MB to 1.5.

**Fix.** A recycled file is filled to its size.

**Test.** `TrimTest.fillsRecycledFilesWhollyAfterCapacityHasShrunk`.
