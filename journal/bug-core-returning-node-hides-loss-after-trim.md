# core-returning-node-hides-loss-after-trim

Found by an independent tester (a model) of the core, as a gap in [the detection of rollbacks](bug-joint-rollback.md). After a `declare-lost` beside a rolled-back
disk, which exceeds the tolerance, the declared node reports the dropped commits when it returns. After a trim and two epoch changes it rejoins without that report.

**Cause.** `HistoryCheck` takes the end of the disk's epoch from the layout's segments, and a layout drops trimmed ones.

**Fix.** If a replica is declared lost, the next layout gets an empty segment at the end of the sealed epoch, and no trim drops it. A new field of the layout would have
needed a new format. Dropping the segment when the node returns would need to know which disk has returned.

**Cost.** 29 bytes in every later layout for each such epoch.

**Tests.** `RollbackScenarioTest.keepsEndOfEpochWithDeclarationAfterTrim`, and `HistoryCheckTest.reportsDroppedOffsetsAfterTrim`, whose layout now has that segment. It was not rerun on real processes.
