# gateway-without-time-returns-overdue-hold

**Found by** an independent tester (a model) who followed the leads of earlier testers.

**How it showed.** Both gateways were paused for 5 s, and the layout servers' messages to one of them were delayed or cut. In 13 of 19 pauses, a read of two shards or a function's second read returned a hold that had expired 3.8 s before the call.

**Cause.** `OverdueGuard` compared expiry times with the bounds from before the pause, while the other gateway committed the delete. Its checks of scans, conditions and delayed commits use the same value.

**Test.** `GatewayWithoutTimeScenarioTest`. Its first version held only the clock requests to layout servers, and did not fail.
