# restarted-reader-without-time-serves-overdue-holds

**Found by** an independent tester (a model) who followed the leads of earlier testers.

**How it showed.** A shard's only reader restarted while it reached one of three layout servers. It returned a hold that had expired 8 s before, and a sale committed on it.

**Cause.** Its `ClusterClock` had no bounds, so no record was overdue.

**Fix.** Without bounds, the reader's own wall clock selects the reads to withhold. Deletes still need the cluster's time, so nothing expires early.

**Rejected.** Refusing every record that has an expiry time would also refuse the valid holds.

**Cost and limit.** If that reader's clock is also wrong, it withholds valid records or returns overdue ones, by the error, until it has bounds. The gateway's checks of delayed commits and table scans still use only the cluster's time; a gateway without bounds was not tested.

**Test.** `ReaderWithoutTimeScenarioTest`.
