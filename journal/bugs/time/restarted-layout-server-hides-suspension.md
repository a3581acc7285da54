# restarted-layout-server-hides-suspension

**Found by** an independent tester (a model) of the core.

**How it showed.** Two layout servers were down while all other hosts were suspended for 6.4 s. One then started with the right time. A hold of 10 s, written 2 s later, lived 3.7 s. In the simulator, a pause instead of the restart had the same effect.

**Cause.** The run time of a node that did not run shows no suspension. The suspended clocks confirmed the decided bounds, and overruled the right clock as a jump.

**Fix.** A member that returns from a restart or a pause, with a clock over 1 s further ahead than its known error, invalidates the decided bounds. If most layout servers agree, the next round replaces them at once.

**Rejected.** Without the known error, each restart of a member with a wrong clock would invalidate them. Where stand-ins are the majority, as at tolerance 0, no round could overrule the member, so the rule at first did not apply there. That let holds expire early although the only layout server was right, and it now does.

**What remains.** A pause that outlasts the suspension by under 1 s, which looks like a jump: [joint-suspension-undetected](joint-suspension-undetected.md).

**Cost.** If one layout server is down and a second returns with a clock that has jumped forward, expiry is late by the jump until either is repaired. The replies are the same as after a suspension, so no rule can distinguish the two. At tolerance 0, [one fast clock and a short pause](tolerance-zero-fast-clock.md) suffice.

**Tests.** In `JointSuspensionScenarioTest`: `keepsTimeToLiveIfLayoutServerWasDownDuringSuspension`, its variant with a pause, and `expiresHoldOnTimeAfterRestartOfLayoutServerWithKnownClockError`. The searches `clock-restart` and `rule13_restart_hides_suspension` model the restart only.
