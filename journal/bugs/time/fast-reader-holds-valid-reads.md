# fast-reader-holds-valid-reads

**Found by** an independent tester (a model) of expiry.

**How it showed.** A reader's wall clock was 10 min ahead. It lost its links to the log's nodes for 1.25 s, or paused for 0.93 to 0.99 s. Reads of two holds that were valid for 5 min then took 2.2 s, after 3 of 3 cuts and 9 of 13 pauses. None failed.
With a right clock, and on 2405f8d8, they took 0.02 s at a cut.

**Cause.** It is a regression of 80e8bf43, the fix of [paused-reader-without-time-serves-overdue-holds](paused-reader-without-time-serves-overdue-holds.md). `ExpirySweeper.getOverdueMillis` takes the wall clock once the bounds are 1 s old, and formerly did after 2 s of failed rounds.
`HeldRead.firstOverdueMillis` keeps that time after the next round, so only the client's repeat after 2 s gets the answer.

**No fix was attempted.** It was found too late to test a change before the release. The tester proposed to lower a held read's threshold to the current one at each check.

**The old bug was worse,** so that fix stays: sales committed on expired holds, without a wrong clock.

**Test.** `ReaderWithoutTimeScenarioTest.returnsValidHoldAfterReadingsResumeIfClockIsAhead` is expected to fail. Its control has a right clock.

**Ended by** log time: a read takes its time from its barrier, and a reader's clock decides nothing. See [the decision](../../decisions/log-time-in-gateways.md).
