# confirmation-by-two-disagreeing-clocks

**Found by** an independent tester (a model) of the clocks.

**How it showed.** At tolerance 0 on three hosts, the layout server's clock drifted 3 s ahead, without another fault. 63 of 120 holds had no commit time and a late expiry time, and 0 of 120 without the drift.
At tolerance 1 on three hosts, with one down, every hold did. It is no regression: 2405f8d8 gave 51 of 120, and every hold at tolerance 1.

**Cause,** from reading the code. Two replies are a majority of three. If one is the wrong clock's, their median spans both times, so `ClusterClock.evaluateUndecidedRound` takes it as a confirmation, and releases the commit with those bounds before the third reply.

**No fix was attempted.** It was found too late to test a change before the release.

**Test.** `FastLayoutClockScenarioTest.expiresHoldOnTimeIfCorrectClockRepliesLast` is expected to fail. Its control, `expiresHoldOnTimeIfFastClockRepliesLast`, differs only in the order of the replies. Neither checks the commit time or tolerance 1.

**No fix is possible for replicas.** Take tolerance 1, with C down. In one run, A's clock jumps an hour ahead. In another, the hosts of B and of the gateway are suspended for an hour.
Each has one wrong storage clock, and the gateway sees the same messages and local times in both. The first needs expiry by B's clock, which in the second ends a new hold an hour early once B is corrected.
So a gateway can only be late or refuse, and refusing would stop every commit with a lifetime key. `ReplicaClockScenarioTest` bounds the lateness, and has the expected failure.

**Ended by** log time for the clocks of layout servers, which no longer decide expiry. It remains a stated limit for replicas: if no majority outvotes a wrong clock, expiry is late. See [the decision](../../decisions/log-time.md).
