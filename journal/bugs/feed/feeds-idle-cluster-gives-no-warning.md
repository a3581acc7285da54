# feeds-idle-cluster-gives-no-warning

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** On an idle cluster, `status` showed no lag for a feed with an unread payment. The next commit and checkpoint overtook the feed.

**Cause.** The lag was measured in log time, which stands still without commits and then jumps. An outage of the whole cluster, or the correction of clocks that were behind, has the same effect.

**Fix.** The reported lag includes the time for which log time has stood still. And a reader releases a feed by time only after it has itself warned for half of the retention, on its monotonic clock (`FeedWarnings`). The first alone would not have covered outages and clocks.

**Tests.** `NamedFeedScenarioTest.warnsOnIdleCluster` and `warnsForHalfOfRetentionAfterLongerOutage`.

**Cost.** A warning is not stored. If all readers restart more often than every half retention, only the limit of space ends a feed's hold.
