# gateway-without-time-returns-overdue-hold

**Found by** an independent tester (a model) who followed the leads of earlier testers.

**How it showed.** Both gateways were paused for 5 s, and the layout servers' messages to one of them were delayed or cut. In 13 of 19 pauses, a read of two shards or a function's second read returned a hold that had expired 3.8 s before the call.

**Cause.** `OverdueGuard` compared expiry times with the bounds from before the pause, while the other gateway committed the delete. Its checks of scans, conditions and delayed commits use the same value.

**Fix.** All of them use `ClusterClock.estimatePassedMillis`, as does a reader without bounds. It is at least the local wall clock once the bounds are over 1 s old. Deletes still need the cluster's time.

**Rejected.** Checking `hasLogTime()`: an expired round sets it without new bounds.

**Cost and limit.** Two more clock reads per check. Bounds up to 1 s old stay in use, so a record can be returned that much later. If a gateway without recent bounds also has a wrong clock, it returns overdue records, or repeats reads and delays table scans needlessly, by the error.

**Test.** `GatewayWithoutTimeScenarioTest`. Its first version held only the clock requests to layout servers, and did not fail.
