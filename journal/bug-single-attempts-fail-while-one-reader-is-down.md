# single-attempts-fail-while-one-reader-is-down

**Found by** an independent tester (a model) of the clients. It is a cost of the fix of [later-table-or-read-returns-overdue-record](bug-later-table-or-read-returns-overdue-record.md), before which these calls returned the overdue holds.

**Symptom.** The first of a shard's two readers was down, and about 25 holds per second expired in a partition. Calls that read a seat and then scanned the holds failed with `SNAPSHOT_TOO_OLD`:
43 of 292 `beginTransaction`s, 44 of 332 `runReadOnly` with one attempt, and 19 of 298 with two.

**Cause.** The second reader deletes a record 1 s after its expiry, which is also when it becomes overdue. So every hold is overdue for a moment, and a last attempt that meets it fails.

**Open.** Halving the delay between replicas passed the test below, but failed `AwaitedExpiryScenarioTest`, which was not traced, so it was not merged. The second reader would also compete with the first whenever a commit takes that long, which needs a test under load.
A margin in the client would return holds that are over 1 s late.

**Test.** `SecondSweeperScenarioTest`. Three earlier scenarios did not show it. This one restarts the second reader, so that its rounds of clock readings no longer coincide with the gateways'.
