# operator-conditional-commit-ignores-omitted-position

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a restore, a conditional commit with the minimum position of an omitted sale sold the seat again. `/v1/position` accepted that position too.

**Cause.** Only reads and scans carried the caller's position to a reader, which [knows the omitted ranges](../backup/restore-minimum-position.md).

**Fix.** The read of the latest position carries it too, and a conditional commit with a minimum position makes that read first. A field in the commit request would save the round trip, but would
need a rule for the resubmission of a refused copy.

**Cost.** One read barrier for such a commit.

**Test.** `RestoreTest.refusesOmittedMinimumPositionInCallsWithoutReads`.
