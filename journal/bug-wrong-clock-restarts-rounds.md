# wrong-clock-restarts-rounds

**Found by** an independent tester (a model) of the clocks.

**How it showed.** One layout server was 60 s ahead, replied 1.2 s late, and was paused once for 2 s. The idle cluster's packet rate grew to 1.7 and 1.9 times within 40 s, and was still rising. No commit failed. It is a regression: on 1e2fa95c the rate stayed the same.

**Cause.** By reading: `SuspensionDetector.wasInterrupted` counts the round trip as a pause, and a late reply never records the clock's error. Each such reply calls `ClusterClock.restartRounds`, which adds a round.

**Open.** No fix was tried. The tester proposed none. The cause suggests that `wasInterrupted` exclude the round trip.

**Test.** `ClockRoundRateScenarioTest.keepsRequestRateIfDelayedClockIsAhead` is expected to fail. Its clock requests per 5 s rise from 600 to about 1,400. Its control is `keepsRequestRateIfDelayedClockIsCorrect`.
