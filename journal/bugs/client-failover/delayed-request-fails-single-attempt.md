# delayed-request-fails-single-attempt

**Found by** an independent tester (a model) of expiry.

**How it showed.** A call with one attempt read a seat while a hold was valid for another 0.2 s. Its read of the hold followed a commit of 800 to 900 KB on an uplink of 4 Mbit/s.
5 of 22 calls failed with `SNAPSHOT_TOO_OLD`, 0 of 12 at 1 Gbit/s, and 0 of 22 on 2405f8d8.

**Cause.** It is a regression of 10336d5e, the fix of [delayed-reply-hides-overdue-hold](../time/delayed-reply-hides-overdue-hold.md). `OverdueGuard.computeOverdueMillis` does not count the request's transit as time since the barrier, so the hold seems to have been overdue then.
That fix's journal named this cost, but the known issues did not.

**No fix was attempted.** It was found too late to test a change before the release.

**The old bug was worse,** so that fix stays: over an equally slow link, a function saw an overdue hold and committed. This one applies nothing, and a call with another attempt runs again.

**Test.** `DelayedReadRequestScenarioTest.completesSingleAttemptIfHoldBecomesOverdueDuringTransit` is expected to fail. Its control has a delay of 0.7 s instead of 1.7 s.

**Ended by** log time: a gateway's tick expires all due records, and no read or commit waits for a reader's delete. See [the decision](../../decisions/log-time-in-gateways.md).
