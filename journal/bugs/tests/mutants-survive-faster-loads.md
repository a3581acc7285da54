# mutants-survive-faster-loads

**Found by** a developer (a model), with `scripts/mutation-check`: 4 of 414 mutants survived the speed work of 0.5.0.

**Cause.** Their tests had caught them only by a side effect of the old schedule. The product was right in each case.

| Mutant | Why it survived | Test |
|---|---|---|
| `11-evict-then-queue-write-behind-reads` | With 256 lookups in flight, the whole queue ended within the test's second. | `ColdLoadScenarioTest` allows 300 ms. |
| `13-unloaded-records-never-expire` | Probably the load ended within the test's 2 s. | `LazyLoadScenarioTest` holds the file reads, and asserts that the readers still load. |
| `11-evict-partition-with-freed-tombstone` | No seed of the random model showed it any more; not traced. | `EvictionModelTest.keepsPartitionWhoseTombstoneIsFreed` builds the case. |
| `17-confirmed-before-fsync` | Not traced. The test read through the restarted node, which can repair a file. | `FileServiceTest.confirmsOnlyDurableBytes` compares the bytes on the disk. |

An independent tester (a model) also found that `CheckpointTest`'s case of a partly loaded restore had been loosened to more than one start. It asserts exactly two again.

## Three more, after the fixes of eviction and expiry

| Mutant | Why it survived | New test |
|---|---|---|
| `untracked-read-without-time` | A cut-off gateway now refuses an overdue read itself. The client's check still matters at a gateway of 0.4.0. | `StaleExpiryScenarioTest.repeatsAttemptWhoseUntrackedReadHadNoTime` |
| `unloaded-records-never-expire` | Presumably the second reader had loaded the record, and reported it as due. | `expiresRecordThatIsNotLoaded` also runs with one reader. |
| `evict-then-keep-snapshot-of-replaced-record` | Something else ends that snapshot too; a read that waited during the load did not prevent it. Not traced. | `EvictionModelTest.discardsSnapshotsOfRecordThatNewerFilesLack` |
