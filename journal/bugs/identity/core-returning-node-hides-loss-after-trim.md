# core-returning-node-hides-loss-after-trim

Found by an independent tester (a model) of the core, as a gap in [the detection of rollbacks](joint-rollback.md). After a `declare-lost` beside a rolled-back
disk, which exceeds the tolerance, the declared node reports the dropped commits when it returns. After a trim and two epoch changes it rejoins without that report.

**Cause.** `HistoryCheck` takes the end of the disk's epoch from the layout's segments, and a layout drops trimmed ones.

**Fix.** If a replica is declared lost, the next layout gets an empty segment at the end of the sealed epoch, and no trim drops it. A new field of the layout would have
needed a new format. Dropping the segment when the node returns would need to know which disk has returned.

That first fix missed a rollback without a declaration, after which an operator mounts an original disk. So the end is now kept for every epoch whose seal depended on a restarted
replica. A seal by named incarnations loses nothing.

**Cost.** 29 bytes in every later layout for each such epoch, of which the last 100 are kept. An older disk is checked only against the untrimmed segments.

**Tests.** `RollbackScenarioTest.refusesOriginalDiskAfterJointRollbackAndTrim` and `keepsEndOfEpoch...`, and `HistoryCheckTest.reportsDroppedOffsetsAfterTrim`. The first replaces an
expected failure that gave `HistoryCheck` a layout without the segment, which a log without a loss has too. It was not rerun on real processes.
