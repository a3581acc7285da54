# delayed-reply-hides-overdue-hold

**Found by** an independent tester (a model) of the core.

**How it showed.** A call began 2 s after a hold of 800 KB had expired, and read a seat and then the hold, untracked, over a link of 4 Mbit/s. The function ran once, saw the hold and committed.
For `OPTIMISTIC`, that came back with the fix of [slow-optimistic-attempt-runs-twice](../contention/slow-optimistic-attempt-runs-twice.md), which stays, because that bug needed no fault.

**Cause.** `OverdueRecords.wasOverdueAt` took the gateway's `overdueMillis` for a time of the reply's arrival, so it subtracted the transit too.
The tester proposed to measure to the sending of the read, or to let the first reply carry the gateway's time.

**Fix.** Each copy of a later read has the age of the call's first barrier, or of its snapshot (`SnapshotSelector.referenceAgeMillis`). The gateway subtracts that and its own processing time, so its mark is of that moment, and the client uses no clock for the reply.

**Rejected by reasoning.** Measuring to the sending at the client alone counts the reader's wait too, and the client does not know which copy was answered. Any failover would then fail last attempts needlessly.
The gateway's time in the first reply would be exact, but every reply that can select a snapshot or a barrier would need it.

**Cost.** One byte or more in each read request of wire format 3. The error is now the request's transit, in the safe direction: if a request is delayed, a hold that became overdue that much after the barrier also repeats the function, or [fails a last attempt](../client-failover/delayed-request-fails-single-attempt.md).

**Test.** `ReaderCatchUpScenarioTest.returnsNoOverdueHoldFromDelayedReply`. The model has no durations, so its mutant `rule13_age_includes_reply_delay` shows only the effect.
