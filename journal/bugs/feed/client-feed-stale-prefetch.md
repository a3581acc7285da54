# client-feed-stale-prefetch

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a break, `ChangeFeed.readPage` returned an empty page without lag although the log had grown, or the `TIMEOUT` of an outage that had ended.

**Cause.** Each call started the next long poll, and the next call returned its result however old that was.

**Fix.** Only ranges before the last known entry are requested ahead, so a page that reports no lag is always new. A read that had failed before the call is repeated.

**Cost.** A subscriber without lag no longer overlaps one round trip with its own work.

**Test.** `ChangeFeedPrefetchTest`.
