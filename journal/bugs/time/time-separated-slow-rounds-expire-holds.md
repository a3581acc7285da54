# time-separated-slow-rounds-expire-holds

**Found by** an independent tester (a model), on real processes, in the fix of [time-slow-link-clock-step-stops-gateway](time-slow-link-clock-step-stops-gateway.md). It was never released.

**Symptom.** Three stalled rounds, in each of which the wrong clock changed, put log time an hour ahead, although fast rounds lay between them.

**Cause.** Only a fast round whose clocks agreed ended a series of slow rounds.

**Fix.** Every round within the window ends it.

**Test.** `BarrierTimeTest.countsNoSlowRoundsThatFastOnesSeparate`.
