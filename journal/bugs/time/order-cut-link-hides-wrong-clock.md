# order-cut-link-hides-wrong-clock

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one wrong storage clock and one cut link of a gateway, a purchase committed 5 s after its hold's expiry, and `status` reported no clock problem.

**Cause.** The gateway had two disagreeing readings. `ClockReport` took the median of all three heartbeats, which hid the wrong clock.

**Fix.** The report covers the range of all clocks that a barrier can read, because any link can fail. A gateway's bounds lie within that range, so heartbeats needed no new field.
A gateway whose reachable clocks disagree also moves to the next stripe.

**What remains.** With one stripe, expiry at that gateway is still late while both faults last: see [confirmation-by-two-disagreeing-clocks](confirmation-by-two-disagreeing-clocks.md).

**Cost.** One clock that is over 3 s off now makes the cluster unhealthy in `status`.

**Tests.** `ClockReportTest.namesOutvotedClock`, which replaces a test of the opposite, and `BarrierTimeTest.leavesStripeWhoseReachableClocksDisagree`.
