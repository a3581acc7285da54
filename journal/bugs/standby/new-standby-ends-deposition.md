# A former primary was never deposed once its successor had another standby

**Reports.** new-standby-ends-deposition. Found by an independent tester (a model), by reading.

**Symptom.** None was seen. A former primary that was cut off until after the next `standby start` would keep committing when its link returned.

**Cause.** The new primary announces its term only to its current peer.

**Fix.** The layout servers of a primary ask its standby for the term once a second, and a signed later one deposes their cluster.

**Cost.** One more connection between the clusters.

**Tests.** `ReturningPrimaryScenarioTest.deposesRunningPrimaryThatGetsNoNoticeOfTerm`.
