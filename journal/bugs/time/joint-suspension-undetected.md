# joint-suspension-undetected

**Found by** a developer (a model) who wrote `clock_model.pml` for [the detection of joint suspensions](clock-suspended-host-expires-holds-early.md), and confirmed in the simulator.

**How it showed.** With one layout server down and three of the other four hosts suspended for 5 s, a hold got an expiry time that was 5 s early. The running host had replied within 0.3 s, or long before the commit.

| Cause | Fix |
|---|---|
| The wait of 0.5 s for a silent layout server counted from the last decided round. Two layout servers that differ by over 100 ms decide none, so the wait was over before the suspension. | Without a majority of the sources, it counts from the last round that had one. |
| The run time had to exceed twice the local time since the last reply. A silence as long as the suspension therefore hid it for good. | The factor is 1.1. |

The factor 2 covered the simulator's drift, in which a detection is false. But that only discards the decided round, while a missed one expires holds early.

**Cost.** If monotonic clocks differ by over 10 %, a silence can cause a false detection. Until the layout servers decide a round again, their wider bounds then apply, or none.

## Three more cases

These were first left open, because no smaller threshold could close them: a run time has steps of 100 ms, and the confirmation must tolerate drift. That was true, but they needed none.

| Case | Fix | Cost while the layout servers decide no round |
|---|---|---|
| A suspension of under about 1 s | A time to live counts from an overruled clock that is up to 2 s ahead, so the suspension need not be noticed. That fails if the clock's [replies are late](late-replies-hide-suspension.md). | A clock that is up to 2 s fast delays expiry by that much. |
| A suspension of under a tenth of the running host's silence | If that layout server's clock is ahead too, its run time gets no allowance for drift. That works [only once](second-suspension-undetected.md). | A wrong clock and a drift of 1 s during one silence delay expiry by the clock's error. |
| At tolerance 0, the layout server was down during the suspension | Its return with a clock that is ahead discards the decided round there too. | If that clock is wrong, expiry is late by its error and commits have no time, from its restart, its pause or one reply that is over 1 s late until it is corrected. If that server then stops, [so does expiry](tolerance-zero-fast-clock.md). |

**Tests.** `keepsTimeToLiveAfterSuspensionOfUnderOneSecond` and `keepsTimeToLiveIfSuspensionIsUnderOneTenthOfSilence` in `JointSuspensionScenarioTest`, and `ClusterTimeScenarioTest.keepsTimeToLiveIfOnlyLayoutServerWasDownDuringJointSuspension`.
The searches `clock-short-suspension` and `clock-long-silence` have one mutant each. The model omits tolerance 0. On real processes, a hold of 10 s lived 9.3 s after a suspension of 0.8 s in 4 of 7 runs, and with the fix in 0 of 7.

That commit also changed the model's `SUSPENSION` from 4 to 5 and `JUMP` from 8 to 10, and an independent tester (a model) of the clocks found values for which it fails. The searches `*-at-margin` and their mutants have the former values again.
`clock-limit-small-jump` and `clock-limit-jump-at-margin` show the cost of the first row, and passed before it. `clock-limit-former-error` shows the last case below.

## What remains

Apart from the bugs that are linked above, each case needs suspensions of over 2 s in total. Its replies equal those of an execution without a suspension, in which the one layout server is wrong. Each test is expected to fail.

| Case | Equal execution | Test in `JointSuspensionScenarioTest` |
|---|---|---|
| Suspensions of under 1 s take under a tenth of the time. | Its clocks and timers are fast by that fraction. | `keepsTimeToLiveAfterSuspensionsOfUnderOneTenthOfTime` |
| The layout server's pause outlasts the suspension by under 1 s. | Its clocks jump forward. | `keepsTimeToLiveIfPauseOfLayoutServerEqualsSuspension` |
| Its clock was ahead by the length of the suspension, and is right at its restart. | It restarts with its known error. | `keepsTimeToLiveIfCorrectedClockErrorEqualsSuspension` |

**Attempted.** Without the limit of 2 s, all three tests pass. But one fast clock then prolongs every new hold by its whole error, also after its correction. Four tests fail: `neitherAdvancesNorStopsTimeWithOneWrongClock`,
`keepsTimeOnThreeHostsWithOneDownAndOneWrongClock`, `ignoresLastReadingOfStoppedLayoutServer` and `expiresHoldOnTimeAfterRestartOfLayoutServerWithKnownClockError`. It was reverted.
No rule is on time in both of two executions with equal replies, so a fix must give up timely expiry beside one wrong clock while a layout server is down.

**Ended by** log time: every time bound comes from one round of the read barrier, so no suspension needs detection, provided that at most f storage clocks of a stripe are wrong. See [the decision](../../decisions/log-time.md).

## More than F fast clocks

**No fix is possible.** In one run all clocks jump an hour ahead. In the other all hosts are suspended for an hour, their monotonic clocks stop, and their wall clocks are right afterwards. Every process sees the same in both.
The second run requires that the holds expire, so they expire early in the first. With only F+1 fast clocks, the others are those that the second run leaves behind, which is within the model.

**Test.** `ReplicaClockScenarioTest.keepsHoldWhileMostClocksAreAhead` is expected to fail.
