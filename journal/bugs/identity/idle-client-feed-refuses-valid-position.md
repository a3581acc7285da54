# idle-client-feed-refuses-valid-position

**Found by** an independent tester (a model). It is a cost of the fix of [unread-feed-continues-in-new-log](core-open-feed-continues-in-new-log.md).

**Symptom.** A cluster is created anew without a restore. A client that was idle meanwhile opens a feed at a position that another client got from the new cluster, and the feed fails with `POSITION_TRIMMED`. The next feed works.

**Cause.** A feed assumes that its start position belongs to the log that its client knew last.

**Open.** No fix exists while a position is one number. Let the other client have read the same number from the former log instead: the feed's client has the same state, arguments and replies in both cases.
Accepting the first therefore accepts the second, which skips changes without an error. Asking for the current log at the opening, or accepting positions above the client's known one, fails in that way.
A fix needs a log id in `openChangeFeed`, or unique positions, for which [an attempt failed](core-open-feed-continues-in-new-log.md).

**Tests.** `ChangeFeedPrefetchTest.startsAtOtherClientsPositionOfNewLogThatClientHasNotNoticed` is expected to fail. `startsOnlyAtPositionZeroInClusterThatWasCreatedAnewSinceOpening` demands the opposite for the same position.

**Since 0.4.0,** `openChangeFeed` takes the log id of the position, and then accepts it. A bare position is refused as before.

**Ended by** passing a stored position with its `logId`. A bare position names no log, which is a stated limit. See [the decision](../../decisions/offline-adoption.md).
