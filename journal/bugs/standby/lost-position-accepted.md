# lost-position-accepted

**Found by** a model, and listed among the known issues without a reproduction. **Partly open.**

**Symptom.** After a forced failover, a lost position passed as the `throughPosition` of a deletion, and as the minimum position of a feed's request or of a new id.

**Cause.** Only reads carry a caller's position to the gateway and the reader, which know the lost ranges. The bound of a deletion is a filter in the client, and the other requests ignored the option.

**Fix.** A read without keys checks the position first. A deletion with an idempotency key and a lost bound is a duplicate or forgotten, as with another `logId`, because its first copy may be among the lost commits.

`deleteRange` within a transaction sends its bound with its first scan, so it needs no further round trip unless that scan also has to carry a minimum position.

**What remains.** A manifest from before version 6 has no field for the lost ranges, and nothing else in it has them once a checkpoint follows the failover. Take two failovers at the same time, whose standbys had copied through
positions x and y > x. Let the commits between x and y be overwritten later, and dropped from the conflict tables. The two backups then differ only in a digest and a byte count, from which no position follows. The first restore must refuse y, and the second must accept it.
Refusing every position below such a backup's checkpoint would be safe, but would break the promise for minimum positions in every older backup of a restored cluster, which looks the same. Continuing the backup at version 6 adds the ranges.

**Cost.** One more round trip in a deletion with a bound, and in those requests if they have a minimum position. A bound beyond the end of the log is now refused.

**Tests.** `LostPositionScenarioTest.refusesLostPositionForDeletionsFeedsAndIds`, `refusesLostBoundOfDeletionInTransaction` and `StandbyTest.restoreKeepsRefusingPositionThatFailoverHasLost`. `restoreOfVersion5BackupKeepsRefusingLostPosition` is expected to fail.
