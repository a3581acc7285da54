# order-old-clock-reading-expires-holds

**Found by** an independent tester (a model), on real processes.

**Symptom.** One storage clock was an hour ahead while a gateway was cut from the other two replicas. It was corrected, another jumped ahead, and the links returned.
Log time jumped an hour: a hold of 10 minutes was gone, and a payment with a lifetime key committed twice.

**Cause.** A round of the read barrier had no age limit, so two clocks that were never wrong together formed its quorum.

**Fix.** `ReadingWindow`: see [the decision](../../decisions/window-of-clock-readings.md).

**Cost.** A round of over 250 ms that contradicts the gateway's last faster one is repeated. No format changed.

**Tests.** `BarrierTimeTest.combinesNoClocksThatWereWrongAtDifferentTimes`, the fault `WALL_CLOCK_SUCCESSION` of the random runs, and `spec/clock_window_model.pml`.
`ClockOracle` had excused any round with over f wrong readings, whenever they were taken.
