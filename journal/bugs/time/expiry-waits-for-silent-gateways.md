# expiry-waits-for-silent-gateways

**Found by** an independent tester (a model) of the core.

**How it showed.** The first 7 of 9 gateways had been paused for 15 s. A hold was deleted 7.2 and 7.7 s late, and a read of it timed out after 5 s.

**Cause.** `SweepGateway` tried the gateways in turn, each for a round's timeout of 1 s.

**Partial fix.** After a failure the reader pings the other gateways, and at the next one it skips those that have not answered for 0.5 s. So the delay is two timeouts, whatever their number. The tester's script then measured 2.5 s, and no read failed.
Taking the first gateway that answers was rejected by reasoning: two near ones that answer pings, but cannot commit, would exclude a distant one that works.

**Cost.** With three or more gateways, one ping to each per failure.

**Open.** An idle sweep still notices nothing. Periodic pings from every reader would, but were not attempted, because they add client sessions to every gateway of a healthy cluster, and there was no time to test that.

**Tests.** `SilentSweepGatewayScenarioTest`. Its `deletesHoldBeforeItIsOverdue` is expected to fail.

**Ended by** log time: a gateway's tick expires all due records, and no read or commit waits for a reader's delete. See [the decision](../../decisions/log-time-in-gateways.md).
