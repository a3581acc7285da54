# second-suspension-undetected

**Found by** an independent tester (a model) of the clocks.

**How it showed.** One layout server was down, and all hosts but that of a second had been suspended, and their clocks corrected. After another suspension of 3 s, during 35 s of that server's silence, a hold of 10 s lived 7.1 s: 2 of 2 runs, and 0 of 2 without the first suspension.
It is no regression: 2405f8d8 failed too. The [fix for long silences](joint-suspension-undetected.md) is incomplete.

**Cause,** from reading the code. At the first suspension, `SuspensionDetector.reportedRepliesByNodeId` records the right clock as ahead, so that it is [reported only once](wrong-clock-restarts-rounds.md). Later decided rounds do not remove it.
Only the run time can then show a suspension, and it allows 10 % of the silence for drift.

**No fix was attempted.** It was found too late to test a change before the release.

**Test.** `JointSuspensionScenarioTest.keepsTimeToLiveAfterSecondSuspensionDuringSilence` is expected to fail. Its control is `keepsTimeToLiveAfterFirstSuspensionDuringSilence`. The model corrects no suspended clock.

**Ended by** log time: every time bound comes from one round of the read barrier, so no suspension needs detection, provided that at most f storage clocks of a stripe are wrong. See [the decision](../../decisions/log-time.md).
