# time-new-gateway-clock-expires-holds

**Found by** an independent tester (a model), on real processes, in the first fix of [order-old-clock-reading-expires-holds](order-old-clock-reading-expires-holds.md).

**Symptom.** That bug remained at a gateway that started beside the cut links, with a wall clock that had the same error.

**Cause.** Until a round had met the window, the gateway's wall clock confirmed slow rounds.

**Fix.** No wall clock confirms a round. A new gateway repeats a slow one, as after a [step](time-slow-link-clock-step-stops-gateway.md).

**Test.** `BarrierTimeTest.combinesNoClocksThatWereWrongAtDifferentTimes` for a first round, and `findsTimeOnSlowLinkAfterStartAndAfterStepOfAllClocks`, whose gateway has a wrong wall clock.
