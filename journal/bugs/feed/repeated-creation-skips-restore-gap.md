# repeated-creation-skips-restore-gap

**Found by** an independent tester (a model) of named feeds. **Fixed** before the release.

**Symptom.** After a restore, a feed was overtaken, as documented. A repeat of `feed create` with the same options, as a deployment script runs it, moved the feed from position 12,288 into the restored log.
Its consumer would then have continued without `POSITION_TRIMMED`, and without 4,873 commits. A second feed, whose creation was not repeated, stayed overtaken.

**Cause.** A repeat completed an interrupted creation by acknowledging the version of the feed's record. A restore writes every record anew, so that version was above the lost changes.

**Fix.** A new feed's counter is 1 until the second commit of its creation, and only such a feed is moved. A repeat that never acknowledges was rejected, because it would leave an interrupted creation overtaken.

**Test.** `NamedFeedTest.continuesAfterCheckpointsAndRestartAndIsRestored`.
