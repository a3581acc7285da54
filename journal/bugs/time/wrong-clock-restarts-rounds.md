# wrong-clock-restarts-rounds

**Found by** an independent tester (a model) of the clocks.

**How it showed.** One layout server was 60 s ahead, replied 1.2 s late, and was paused once for 2 s. The idle cluster's packet rate grew to 1.7 and 1.9 times within 40 s, and was still rising. No commit failed. It is a regression: on 1e2fa95c the rate stayed the same.

**Cause.** `SuspensionDetector.wasInterrupted` counts the round trip as a pause, and a late reply never records the clock's error. Each such reply called `ClusterClock.restartRounds`, whose round caused another late reply.

**Fix.** A clock that is ahead is reported once, and again only after its node's restart, or after it has departed from that node's run time by over 1 s between two replies. Neither depends on the round trip.

**What failed.** Excluding the round trip from `wasInterrupted` kept the rate, but failed `keepsTimeToLiveIfLayoutServerWasPausedDuringSuspension`: a paused node answers its queued requests, so the pause is in the round trip.

**Wrong guess.** Two late clocks of five that are both ahead seemed to report in turns forever, because a detection forgets the other's last reply. In the simulator that ended by itself after 0.3 s.

**Cost.** One more stored reply for each reported clock, even a right one, which then [hides a second suspension](second-suspension-undetected.md).

**Test.** `ClockRoundRateScenarioTest.keepsRequestRateIfDelayedClockIsAhead`, whose clock requests per 5 s rose from 600 to about 1,400. The model has no round trips.
