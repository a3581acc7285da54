# paused-reader-without-time-serves-overdue-holds

**Found by** an independent tester (a model) of the clocks.

**How it showed.** The only reader was paused for 8 s, and reached one of three layout hosts. For about 2 s after it resumed, reads returned a hold that had expired 9 s before, and conditional sales committed: 3 of 3 runs, and 0 of 2 controls. No clock was wrong.

**Cause.** `ExpirySweeper.getOverdueMillis` uses the local clock only after `ClusterClock.isUnbounded`, which counts 2 s of ticks, and a pause adds none. `isAwaitingTime` ends after 1 s. In between, `overdueMillis` is from before the pause.

**Open.** No fix was tried. The tester proposes to use the local clock also while the bounds precede the last `restartRounds`, or are over 1 s old by the monotonic clock.

**Test.** `ReaderWithoutTimeScenarioTest.withholdsOverdueHoldOverOneSecondAfterPause` is expected to fail. Its control is `withholdsOverdueHoldInFirstSecondAfterPause`.
