# lost-position-accepted

**Found by** a model, and listed among the known issues without a reproduction. **Partly open.**

**Symptom.** After a forced failover, a lost position passed as the `throughPosition` of a deletion, and as the minimum position of a feed's request or of a new id.

**Cause.** Only reads carry a caller's position to the gateway and the reader, which know the lost ranges. The bound of a deletion is a filter in the client, and the other requests ignored the option.

**Fix.** A read without keys checks the position first. A deletion with an idempotency key and a lost bound is a duplicate or forgotten, as with another `logId`, because its first copy may be among the lost commits.

**What remains.** `deleteRange` within a caller's transaction has no read of its own. With a lost bound, it deletes exactly the copied records. A manifest from before version 6 has no field for the lost ranges.

**Cost.** One more round trip in a deletion with a bound, and in those requests if they have a minimum position. A bound beyond the end of the log is now refused.

**Tests.** `LostPositionScenarioTest.refusesLostPositionForDeletionsFeedsAndIds` and `StandbyTest.restoreKeepsRefusingPositionThatFailoverHasLost`.
