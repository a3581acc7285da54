# A suspended `standby stop` could confirm a replaced primary

**Found by** an independent tester (a model), by reading.

**Symptom.** None was seen. The command is suspended, the primary stops, the standby is promoted by force, and the primary returns without a link. The resumed command would end its need for a lease, and both would commit.

**Cause.** The command carries the operator's statement that the standby was not promoted, and used it for as long as its timeout.

**Fix.** A failover needs the primary stopped for 5.5 s. So the command refuses to change an unavailable primary once 5 s have passed between two of its statuses. A suspended `standby start` [starts no lease](standby-interrupted-start-allows-two-primaries.md).

**Cost.** After such a pause, the operator runs the command again.

**Test.** `ReturningPrimaryScenarioTest.refusesStopThatWasSuspendedDuringFailover`.
