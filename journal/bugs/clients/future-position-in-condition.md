# future-position-in-condition

**Found by** an independent tester (a model) of the HTTP API.

**Symptom.** A conditional commit whose `unchangedSince` lay above the end of the log, as a position of a former cluster can, waited for its whole timeout and ended with an unknown outcome.
The opposite mistake was beside it: with such a `minimumPosition`, the commit succeeded and `/v1/position` returned a lower position, although a read times out.

**Cause.** The reader waits for a condition's position, and the commit is in flight meanwhile. The read of the latest position passed the caller's minimum only for the check of
[omitted ranges](../backup/restore-minimum-position.md), and not as a bound of its snapshot.

**Fix.** The client compares a condition's position with the highest that it knows, and if it is higher with that of a barrier, before it sends the commit. The reason is `SNAPSHOT_TOO_OLD`, not `INVALID_REQUEST`:
reading again is the remedy, and only a 409 cancels the id, whose other copies could commit once the log has grown. The minimum position is now a bound of that read too.

**Cost.** One read barrier for a range condition whose position came from another client, unless the commit has a later transaction id.

**Test.** `FuturePositionScenarioTest`.
