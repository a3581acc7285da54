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

## The argument, in full

The runs above are equal for the whole cluster, not only for one gateway. Other hosts' clocks cannot decide: the model lets any number of them be wrong, and three hosts have no other.
A history of the clocks cannot either: a suspension stops the monotonic clock too, so B's timers agree with its wall clock, and the message delays that it causes are allowed.
At tolerance 0, the same two runs exist between the replica and the other hosts. Their clocks are used there only to be late instead of early.

A hold that was written meanwhile keeps the error. After the correction the runs do differ, but its expiry time has been returned to clients and the feed, and it must not end earlier.
The only alternative is to refuse every time to live while the clocks disagree, which stops the sale of seats and still leaves the existing holds late.

**Not covered by this argument,** as an independent tester (a model) has noted: a replica that is cut off from only one gateway. Another gateway still has three readings, and its ticks expire the existing holds on time.
But a time to live that is written through the first keeps the error. That gateway could pass such commits to another, which was not tried.
