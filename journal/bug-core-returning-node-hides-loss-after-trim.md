# core-returning-node-hides-loss-after-trim

**Open.** Found by an independent tester (a model) of the core, as a gap in [the detection of rollbacks](bug-joint-rollback.md). After a `declare-lost` beside a rolled-back
disk, which exceeds the tolerance, the declared node reports the dropped commits when it returns. After a trim and two epoch changes it rejoins without that report.

**Cause.** `HistoryCheck` takes the end of the disk's epoch from the layout's segments, and a layout drops trimmed ones.

**Not attempted yet.** Each layout would have to keep the end of every seal that used a declaration, until the declared nodes have returned or left the cluster file.

**Test.** `HistoryCheckTest.reportsDroppedOffsetsAfterTrim`, expected to fail. A fix must add that end to the test's layout.
