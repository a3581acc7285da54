# range-condition-ignores-overdue-hold

**Found by** an independent tester (a model) of expiry. The fix of [expired-record-readable](expired-record-readable.md) had left it.

**Symptom.** After a pause of a reader, a purchase with `ofUnchangedRange` committed 5 s after its hold had expired, and `ofEmptyRange` failed because of such a hold.

**Cause.** The reader checked only each condition's key, which for a range is that of the partition.

**Fix.** A comparison tracks the record that expires first in its ranges, as a refresh does (`FirstExpiringRecord`), and waits while that is overdue.

**The same mistake elsewhere.** A comparison of several shards waited, and then reported the hold from the snapshot before its delete. The gateway now repeats it once after a barrier.

**Cost.** A range with several overdue records waits for them one by one, unless the ordinary sweep is faster.

**Tests.** In `ReaderCatchUpScenarioTest`: `sellsNothingOnUnchangedRangeWithOverdueHold` and `failsNoEmptyRangeOnOverdueHold`.
