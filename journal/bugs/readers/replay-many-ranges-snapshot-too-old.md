# replay-many-ranges-snapshot-too-old

**Found by** an independent tester (a model) of replay and the readers.

**Symptom.** A transaction that scanned 400 prefixes of a partition ended with `SNAPSHOT_TOO_OLD` in 78 of 82 attempts, because of writes outside those prefixes.

**Cause.** Replay visited the partition's later writes once per range, within a limit of 65,536 steps, so 164 keys in flight exhausted it.

**Fix.** In entries of version 3, the ranges of one partition form one union (`PartitionRanges`), and each write is visited once and located by bisection.
Entries of earlier versions keep their verdicts. The filter and validations use the new search.

**Cost.** A check sorts a partition's ranges if the partition has a later write.

**Test.** `PartitionRangesTest`, whose case of version 2 shows the old verdict.
`ExpensiveRequestScenarioTest.scanCommitsAfterAnyNumberOfWritesOutsideItsRanges` now needs 70,000 writes instead of 1,000 to require a refresh.
