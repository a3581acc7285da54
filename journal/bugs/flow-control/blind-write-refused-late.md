# blind-write-refused-late

**Found by** a reading of the reservation queue.

**How it showed.** Behind 480 updates of one key that took 35 ms each, a write without reads waited for 8.7 of its 10 s and was then refused. C30 promises `OVERLOADED` at once.
A transaction that only read the key did the same.

**Cause.** The wait was estimated only for the keys that a transaction both reads and writes.

**Fix.** For its other keys, an arrival that is behind their whole queue is refused if the estimate exceeds its deadline. The limit for updates, at most three quarters of the timeout, was rejected
by reasoning: a lasting overload keeps the queue at that limit, so a rare write that commits today would be refused as often as the buyers.

**Cost.** The estimate can be [too high after slow turns](../contention/reservation-limits.md#refusals-by-the-estimate) for these transactions too.

**Tests.** In `ReservationTest`: `refusesWriteWithoutReadsAtOnceIfQueueOutlastsItsDeadline` and `refusesReaderOfKeyAtOnceIfQueueOutlastsItsDeadline`. `admitsWriteWithoutReadsThatHasTimeForFullQueue`
and `admitsWriteBesideRangeWithLongQueue` show that it refuses no others.
