# time-slow-link-clock-step-stops-gateway

**Found by** an independent tester (a model), on real processes, in the first fix of [order-old-clock-reading-expires-holds](order-old-clock-reading-expires-holds.md). It was never released.

**Symptom.** With round trips of 0.3 s, a gateway served nothing after a step of all clocks by 2 s, or if it started with a wall clock that was 2 s off.

**Cause.** Only a round within the window could replace the reference that slow rounds contradicted. I had taken that for a rare double fault; the manual's own remedy steps clocks.

**Fix.** Three consecutive slow rounds with the same bounds count.

**Cost.** On such a link, a start or a step costs two more round trips, and the window is a round instead of 250 ms. No protocol can do better there: the readings' times are unknown to within a round trip.

**Test.** `BarrierTimeTest.findsTimeOnSlowLinkAfterStartAndAfterStepOfAllClocks`.
