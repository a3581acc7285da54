# clock-correction-leaves-future-due-time

**Found by** an independent tester (a model) of expiry. It is a regression of the [due times](reads-table-scan-starves-on-new-overdue-records.md).

**Symptom.** The cluster's time was set back by 60 s. Holds that were written just afterwards stayed for 60 s, and were sold after their expiry time.

**Cause.** A reader replayed them before its next round of clock readings, so their due times were raised to the former time. Nothing lowered a due time.

**Fix.** When the time falls below one that was used, the reader lowers the affected elements in place. A record that returns to the queue gets no future due time either,
and a reserved sweep compares each record with the current time before it deletes.

**Cost.** The correction visits every element that is due by the former time, in one step.

**Tests.** `PastExpiryTimeScenarioTest.expiresHoldOnTimeAfterClocksAreSetBack` and `ExpiryQueueTest.returnsExactlyTheExpiredRecordsWhateverTheirDueTimes`.
