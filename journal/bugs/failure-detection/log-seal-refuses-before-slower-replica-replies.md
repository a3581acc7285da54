# log-seal-refuses-before-slower-replica-replies

**Found by** an independent tester (a model) of the log.

**How it showed.** Every attempt refused with "No replica holds the released offset", although a running replica held it and answered 80 ms later.

**Cause.** The controller merged at the first recovery quorum, and a refusal ended the attempt. The report's trigger was a
[clean stop](../storage/clean-stop-volume-snapshot.md), which no longer forms a quorum, but a declared node that has returned met the same fate.

**Fix.** A merge that would refuse waits until every running member has answered, and is then repeated.

**Cost.** None.

**Tests.** `RollbackScenarioTest.refusesDeclarationOfOnlyCurrentDiskAndRecoversWhenItAnswersLate`, and for the report's flipped bit `DurabilityScenarioTest.takesDamagedEntryFromDeclaredReplicaThatAnswersSealLate`.
