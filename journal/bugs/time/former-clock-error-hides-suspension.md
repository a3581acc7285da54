# former-clock-error-hides-suspension

**Found by** an independent tester (a model) of the clocks.

**How it showed.** As in [restarted-layout-server-hides-suspension](restarted-layout-server-hides-suspension.md), but the returning layout server's clock was 60 s ahead until it stopped, and right when it started. A hold of 10 s lived 3.7 s: 2 of 2 runs, and 0 of 2 without the former error.

**Cause.** `ClusterClock.isMemberAhead` subtracted the former incarnation's error of 60 s, so a clock that was 6.4 s ahead of the suspended ones passed.

**Fix.** As the tester proposed, the known error excuses a returning member only if its clock is still within 1 s of that error.

**What remains.** A suspension that is as long as the corrected error, to within 1 s. The replies then equal those of a restart with neither a suspension nor a correction: [joint-suspension-undetected](joint-suspension-undetected.md).

**Cost.** If one layout server is down and a second returns with a clock that is still ahead, but by over 1 s less, expiry is late by that error until either is repaired.

**Tests.** `JointSuspensionScenarioTest.keepsTimeToLiveIfClockOfLayoutServerWasCorrectedDuringSuspension`, and the searches `clock-former-error` and `rule13_former_error_hides_suspension`.
