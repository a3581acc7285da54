# expiry-starves-long-high-priority-attempt

**Found by** an independent tester (a model) of the clients.

**Symptom.** In a section where a hold expires every 200 ms, a `HIGH` call scanned the holds, worked for 2.3 s and put a seat. Every attempt conflicted until `TIMEOUT`. With 1.8 s it committed in its first turn.
The manual promises that a long attempt with a higher priority than the writers keeps its reservation.

**Cause.** `LongAttempts.findExcess` lets an expiry end an attempt of any priority that would delay it by over 2 s. That is deliberate: it kept other reads of the holds within 45 ms, beside attempts of 4 and 13 s.

**Can both promises hold?** As they are written, yes: docs/guarantees.md lets expiry be late "by one attempt of a transaction that has reserved the record", and lets a read of a record that is over 1 s late wait for its delete.
But the attempt and a timely expiry cannot. The delete aborts an attempt that has read the record, so it must wait until that commits. From 1 s after the expiry, every other
read of that record and every new scan of its table then waits too, and times out if the attempt is long enough. One `HIGH` report would stop the sales of a section.

**Open,** and not attempted. Removing the exception for an expiry would exchange the starvation of one call for that wait, with no time left to test it. In 0.2.0, no attempt of over 2 s had a reservation.
A long attempt can search the holds through `getSnapshotView()`, and read only those that it depends on.

**Test.** `StarvationScenarioTest.commitsLongAttemptOfHighPriorityOnExpiringHolds` is expected to fail. `commitsShortAttemptOnExpiringHolds` is its control.
