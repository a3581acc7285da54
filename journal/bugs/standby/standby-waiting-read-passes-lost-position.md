# A read that waited for a lost position succeeded at the failover

**Reports.** standby-waiting-read-passes-lost-position. Found by an independent tester (a model).

**Symptom.** A stale read at the standby waited for the position of an uncopied sale. After the forced promotion it returned the seat as free.

**Cause.** Only the gateway checked the lost ranges, on admission. The gap then took the reader past the awaited position.

**Fix.** The reader checks them when it answers, where it already checks the positions that a restore has omitted. It has passed the gap only if it knows the layout with that range. Disconnecting the clients at the gateway was rejected, because a reader can learn the layout first.

**Cost.** Two searches of a list that is empty without a failover.

**Tests.** `LostPositionScenarioTest.refusesReadThatWaitsForLostPositionDuringFailover`.
