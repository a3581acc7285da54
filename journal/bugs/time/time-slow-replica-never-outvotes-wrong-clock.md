# time-slow-replica-never-outvotes-wrong-clock

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one clock an hour behind, and another replica's replies 0.3 s late, purchases committed 5 s after their holds' expiry.

**Cause.** A round awaited the third clock for 200 ms, always in vain.

**Fix.** After its late answer, rounds await a replica for up to 1 s, until one finds agreement within 200 ms.

**Cost.** While both faults last, each barrier of that gateway takes the slow replica's round trip. The rounds before its first late answer still have wide bounds.

**Test.** `BarrierTimeTest.outvotesWrongClockByReplicaThatAnswersLate`.
