# tolerance-zero-fast-clock

**Found by** an independent tester (a model) of the clocks.

**How it showed.** At tolerance 0 on three hosts, the layout server's clock was 3 s ahead. After its pause of 1.3 s, 120 of 120 holds had no commit time and a late expiry time, and 0 of 120 on 2405f8d8. A restart, or a reply that was 1.2 s late, had the same effect, and `restore --time` refused.
If the server then stopped, new holds got 503 and a read of an overdue hold failed: 2 of 2 runs, and 0 of 2 both without the pause and on 2405f8d8.

**Cause.** It is a regression of 57bef162, a fix of [joint-suspension-undetected](joint-suspension-undetected.md), which removed the condition `hasStandInMajority` from `ClusterClock.isMemberAhead`.
The server's return discards the decided bounds, without which the other clocks can neither overrule nor replace it.

**No fix was attempted.** It was found too late to test a change before the release.

**The old bug was worse,** so that fix stays. It expired holds and idempotency keys early, which can apply a commit twice, while this one only delays expiry or refuses.
This one is likelier, though: it needs one wrong clock and a short pause, and the old one a joint suspension while the layout server was down.

**Tests.** In `FastLayoutClockScenarioTest`, `expiresHoldOnTimeAfterPauseOfLayoutServer` and `expiresHoldOnTimeWhileLayoutServerIsDownAfterPause` are expected to fail. Each has a control without the pause. The model omits tolerance 0.

**Ended by** log time for the clocks of layout servers, which no longer decide expiry. It remains a stated limit for replicas: if no majority outvotes a wrong clock, expiry is late. See [the decision](../../decisions/log-time.md).
