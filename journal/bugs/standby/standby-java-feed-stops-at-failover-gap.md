# A Java feed stopped in the gap of a failover

**Reports.** standby-java-feed-stops-at-failover-gap. Found by an independent tester (a model).

**Symptom.** After a forced failover that lost nothing, `ChangeFeed`, `NamedFeed` and `feed read` delivered 50 of 100 commits, and failed with `POSITION_TRIMMED` for good.

**Cause.** `ChangeFeed` reads short ranges ahead. A page whose bound lay in the gap ended there, at a position that the gateway then refused as lost.

**Fix.** A page that enters a gap ends with that gap, whatever its bound. `ChangeFeed` drops the reads that such a page has passed.

**Cost.** A page of `readChanges` can end above its bound, though with no commit above it. A client of 0.4.0 can still get one `POSITION_TRIMMED` from a read ahead, but its position stays valid.

**Tests.** `LostPositionScenarioTest.resumesFeedAfterPageWhoseBoundIsInGap` and `ChangeFeedGapTest`.
