# benchmark-wrong-figures

**Found in** the project's own records ([a thousand machines](../../measurements/thousand-machines.md), [an audit](../../measurements/independent-audit.md)).

**Symptom.** `bench` reported a gap of 304 ms where the median generator saw 414 ms. It printed 0 log records per commit after all readers had restarted. Its audit reported a
violation beside another writer.

**Cause.** It merged the commit times of generators whose timelines are up to 0.1 s apart. It took a missing measurement for 0. It scanned three tables at three snapshots.

**Fix.** Each generator finds its own gaps, and the report has the longest. Log records count only from a reader that served throughout, and CPU time only if the same
nodes ran throughout; otherwise the figure is `unknown`, and `null` in JSON. The audit uses `scanTables`.

**Cost.** With several generators, the pause of one counts as a gap. The audit holds 12 more bytes per seat.

**Test.** `GeneratorsTest.reportsWholeGapThatGeneratorsSeeAtDifferentTimes`, `UsageMeterTest`, `OnsaleAuditTest.passesWhileAnotherWriterCancelsBooking`.
`GeneratorsTest.mergesHistogramsAndCommitTimes` asserted the merged gap of 400 ms, and now the 700 ms that its first generator saw.
