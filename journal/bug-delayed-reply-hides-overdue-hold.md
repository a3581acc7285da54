# delayed-reply-hides-overdue-hold

**Found by** an independent tester (a model) of the core. **Open,** and not attempted.

**How it showed.** A call began 2 s after a hold of 800 KB had expired, and read a seat and then the hold, untracked, over a link of 4 Mbit/s. The function ran once, saw the hold and committed.
For `OPTIMISTIC`, that came back with the fix of [slow-optimistic-attempt-runs-twice](bug-slow-optimistic-attempt-runs-twice.md), which stays, because that bug needed no fault.

**Cause.** `OverdueRecords.wasOverdueAt` takes the gateway's `overdueMillis` for a time of the reply's arrival, so it subtracts the transit too.
The tester proposed to measure to the sending of the read, or to let the first reply carry the gateway's time.

**Test.** `ReaderCatchUpScenarioTest.returnsNoOverdueHoldFromDelayedReply` is expected to fail.
