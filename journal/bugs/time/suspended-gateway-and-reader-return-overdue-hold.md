# suspended-gateway-and-reader-return-overdue-hold

**Found by** the developer who fixed [suspended-reader-returns-overdue-hold](suspended-reader-returns-overdue-hold.md). It is the part of that bug that remains.

**How it showed.** In the simulator, the gateways and all readers were suspended for 5 s. A read before their next clock round returned a hold that had expired 4 s before. If another reader of the shard keeps running, it deletes the hold, and the barrier or the commit sees that.

**Cause.** No clock of either process shows the suspension, and no message of a read or a commit has another node's time.

**Open.** The attempt, sending the gateway's time to the reader, does not cover it. No further one was made.
A fix needs a clock round that starts after the request has arrived, before each answer or commit that depends on an expiring record. Those would then take another round trip, and stop while most layout servers are unreachable.

**Test.** `ReaderWithoutTimeScenarioTest.withholdsOverdueHoldAfterSuspensionOfGatewaysToo` is expected to fail.

**Ended by** log time: a read takes its time from its barrier, and a reader's clock decides nothing. See [the decision](../../decisions/log-time-in-gateways.md).
