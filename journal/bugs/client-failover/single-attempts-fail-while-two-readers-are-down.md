# single-attempts-fail-while-two-readers-are-down

**Found by** the developer who fixed [single-attempts-fail-while-one-reader-is-down](single-attempts-fail-while-one-reader-is-down.md).

**Symptom.** In the simulator, the first two of three readers were down. A single attempt whose second read met a hold 1.6 s after its expiry failed with `SNAPSHOT_TOO_OLD`.

**Cause.** The third reader sweeps 2 s after the expiry, and a record is overdue after 1 s.

**Open,** and not attempted. With all delays below 1 s, every replica would repeat the deletes of a slow log. A reader would have to learn which of the earlier ones run.

**Test.** `AwaitedExpiryScenarioTest.failsNoSingleAttemptWhileThirdReaderSweeps` is expected to fail.

**Ended by** log time: a gateway's tick expires all due records, and no read or commit waits for a reader's delete. See [the decision](../../decisions/log-time-in-gateways.md).
