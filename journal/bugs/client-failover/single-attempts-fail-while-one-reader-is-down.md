# single-attempts-fail-while-one-reader-is-down

**Found by** an independent tester (a model) of the clients. It is a cost of the fix of [later-table-or-read-returns-overdue-record](../time/later-table-or-read-returns-overdue-record.md), before which these calls returned the overdue holds.

**Symptom.** The first of a shard's two readers was down, and about 25 holds per second expired in a partition. Calls that read a seat and then scanned the holds failed with `SNAPSHOT_TOO_OLD`:
43 of 292 `beginTransaction`s, 44 of 332 `runReadOnly` with one attempt, and 19 of 298 with two.

**Cause.** The second reader deletes a record 1 s after its expiry, which is also when it becomes overdue. So every hold is overdue for a moment, and a last attempt that meets it fails.

**Fix.** The second reader deletes a record 0.5 s after its expiry. Later readers keep their delays.

**What failed.** Halving every delay failed `AwaitedExpiryScenarioTest`. The third reader then sent its delete 1 s earlier, so the test held it for longer than a round's timeout, and the reader did not count the late reply.
Both holds were deleted in time, but the test no longer reached its case, a read that precedes the sweep. A margin in the client would return holds that are over 1 s late.

**Cost.** The second reader repeats the first one's deletes once a commit takes 0.5 s, instead of 1 s. In the simulator, with both readers, 27 expiries and 9 purchases per second in one partition, and disk operations of 100 to 700 ms, no purchase failed, and their mean latency (134 to 1,191 ms) changed by at most 1 ms.
Of 200 single attempts that scanned the holds, 1 failed at 400 ms and 182 at 700 ms, both before and after; at 550 ms, 174 before and 176 after.

**What remains.** [The same with two readers down](single-attempts-fail-while-two-readers-are-down.md).

**Test.** `SecondSweeperScenarioTest`. Three earlier scenarios did not show it. This one restarts the second reader, so that its rounds of clock readings no longer coincide with the gateways'.
