# paused-reader-without-time-serves-overdue-holds

**Found by** an independent tester (a model) of the clocks.

**How it showed.** The only reader was paused for 8 s, and reached one of three layout hosts. For about 2 s after it resumed, reads returned a hold that had expired 9 s before, and conditional sales committed: 3 of 3 runs, and 0 of 2 controls. No clock was wrong.

**Cause.** `ExpirySweeper.getOverdueMillis` uses the local clock only after `ClusterClock.isUnbounded`, which counts 2 s of ticks, and a pause adds none. `isAwaitingTime` ends after 1 s. In between, `overdueMillis` is from before the pause.

**Fix.** The reader keeps its earliest due time instead of a result, and compares it for each request with `ClusterClock.estimatePassedMillis`, as a gateway does, and with [the gateway's time](suspended-reader-returns-overdue-hold.md).
The due time keeps a record that was written with a past expiry time from causing refusals at once.

**Cost.** The reader looks at the head of each expiry queue after each replay step. If its clock is ahead and its readings are over 1 s old, it refuses valid holds, which it formerly did after 2 s without readings. A read of several keys [keeps waiting](fast-reader-holds-valid-reads.md) after the readings have resumed.

**Tests.** In `ReaderWithoutTimeScenarioTest`: `withholdsOverdueHoldOverOneSecondAfterPause`, and `withholdsOverdueHoldAfterPauseOfGatewaysToo`, in which only the local clock helps.
