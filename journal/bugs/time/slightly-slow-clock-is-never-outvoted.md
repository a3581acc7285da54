# slightly-slow-clock-is-never-outvoted

**Found by** an independent tester (a model), by reading.

**Symptom.** A clock that was up to 100 ms slow made every expiry late by that much, although two correct clocks were reachable.

**Cause.** Readings within 100 ms counted as agreeing, so the third was never awaited.

**Fix.** Readings agree if they differ by at most the round's duration plus 10 ms.

**Cost.** While no f+1 clocks are that close, each round awaits all replicas.

**Test.** `BarrierTimeTest.outvotesSlightlySlowClock`.
