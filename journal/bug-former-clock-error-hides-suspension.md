# former-clock-error-hides-suspension

**Found by** an independent tester (a model) of the clocks.

**How it showed.** As in [restarted-layout-server-hides-suspension](bug-restarted-layout-server-hides-suspension.md), but the returning layout server's clock was 60 s ahead until it stopped, and right when it started. A hold of 10 s lived 3.7 s: 2 of 2 runs, and 0 of 2 without the former error.

**Cause.** `ClusterClock.isMemberAhead` subtracts the former incarnation's error of 60 s, so a clock that is 6.4 s ahead of the suspended ones passes.

**Open.** No fix was tried. The tester proposes to excuse a returning member only if its offset is within 1 s of the known error, or of 0.

**Test.** `JointSuspensionScenarioTest.keepsTimeToLiveIfClockOfLayoutServerWasCorrectedDuringSuspension` is expected to fail. Its control is `keepsTimeToLiveIfLayoutServerWasDownDuringSuspension`.
