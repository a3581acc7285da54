# Several routes ignored the `logId` of another log

**Reports.** clients-other-log-id-is-ignored. Found by an independent tester (a model).

**Symptom.** In a cluster that was created anew, `/v1/rollback` with the former `logId` denied a committed payment, and a commit without conditions applied.

**Cause.** Each handler had to bind its client to the log, and only reads and commits did. The client compared the log only for commits with conditions.

**Fix.** A bound client compares the log before every commit and every closing of a key. `LogIdCheck` guards all routes that neither read records nor commit, after a barrier that refreshes the gateway's own id.

**Cost.** One more barrier on those routes, only with `options.logId`.

**Tests.** `HttpTransactionTest.refusesPositionsOfAnotherLog` and `FormerLogClientScenarioTest.refusesReusedPositionsThatAreStoredWithTheirLogId`.
