# order-delayed-clock-reply-delays-expiry

**Found by** an independent tester (a model), on real processes.

**Symptom.** At tolerance 0 and with correct clocks, purchases committed 0.4 s after their holds' expiry while two readers' replies were 0.7 s late, and 4 s after it if the gateway had paused.

**Cause.** `ReferenceClocks` dated a reading at its arrival, so it lowered `passed` by the reply's delay.

**Fix.** A reading is an interval, from its request to its reply. It widens the bounds only by what that interval does not explain.

**Cost.** A slow reference limits a fast replica clock only to within its round trip.

**Test.** `BarrierTimeTest.lowersNoBoundByDelayOfReferencesOrByPause`.
