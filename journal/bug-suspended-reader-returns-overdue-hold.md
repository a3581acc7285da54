# suspended-reader-returns-overdue-hold

**Found by** an independent tester (a model) of the clocks.

**How it showed.** The host of the only reader was suspended for 4 s, which stopped both its clocks. Requests that arrived as it resumed got a hold that had expired 3.5 s before in 5 of 8 runs, and one sale committed. Two suspended readers gave 5 of 8 too, and a pause with running clocks 0 of 8. It is no regression: 1e2fa95c gave 7 of 8.

**Cause.** The reader notices the suspension only at its next clock round. The gateway has the right time, but `OverdueGuard.routeRead` passes on a fresh read of one key although it has found it overdue, and does not check the repeat of a read of several.

**Open.** No fix was tried. The tester proposed none. The cause suggests that the gateway check those replies, which must not bring back [the starvation of reads](bug-core-multi-key-read-starves-on-overdue-records.md).

**Test.** `ReaderWithoutTimeScenarioTest.withholdsOverdueHoldAfterSuspension` is expected to fail. It covers the read of one key, and withholds clock readings for 0.3 s to make the race deterministic. Its control is `withholdsOverdueHoldInFirstSecondAfterPause`.
