# late-replies-hide-suspension

**Found by** an independent tester (a model) of the clocks.

**How it showed.** One layout server was down, a second replied late, and all other hosts were suspended. Holds expired early in 6 of 6 runs, and in 0 of 6 without the delay. It is no regression: 2405f8d8 gave 3 of 3.

| Delay | Suspensions | Lifetime of a hold of 10 s |
|---|---|---|
| 0.6 s | 0.9 s | 9.15 s |
| 1.2 s | 1.8 s | 8.3 s |
| 0.3 s | Twice 1.15 s | 8.15 s |

With a delay of 1.2 s and two suspensions of 1.6 s, a commit was applied again after 8.8 s of its idempotency key's 10 s.

**Cause,** from reading the code. `ClusterClock.handleReply` does not evaluate an undecided round below `evaluatedRoundNumber`, so the late clock never sets the [margin](joint-suspension-undetected.md) that covers short suspensions.
`SuspensionDetector` counts the round trip as local time, which raises its threshold of 1 s.

**No fix was attempted.** It was found too late to test a change before the release.

**Tests.** The two tests of `JointSuspensionScenarioTest` that end in `IfRepliesAreLate` are expected to fail. Their control is `keepsTimeToLiveAfterSuspensionIfRepliesAreNotLate`. The model has no round trips.

**Ended by** log time: every time bound comes from one round of the read barrier, so no suspension needs detection, provided that at most f storage clocks of a stripe are wrong. See [the decision](../../decisions/log-time.md).
