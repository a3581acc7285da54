# absolute-expiry-becomes-time-to-live

**Found by** an independent tester (a model) of the clients. It is a regression of the fix of [client-own-time-to-live-dropped](client-own-time-to-live-dropped.md).

**Symptom.** A function put a record with a time to live `d`, read it, and put another with the `Instant` `now + d`. In 216 of 300 runs the second got another expiry time, up to 30 s early with a client clock that was ahead by that much.

**Cause.** A put recognized an estimated expiry time by its millisecond, which the caller had computed from the same clock.

**Fix.** An estimate has a fixed number of nanoseconds within its millisecond, and only that exact `Instant` stands for the time to live (`ExpiryEstimates`). Object identity was rejected, because Java does not define it for `Instant`.

**Again.** Such a function still hit the estimate once in a million runs, which another tester showed on real processes. An estimate now stands for the time to live only in a put of
the key whose read returned it, where an equal `Instant` is the documented way to keep it. For another key, or rounded, it is an absolute time.

**Tests.** `OwnWritesTest.keepsCallersExpiryTimeInMillisecondOfEstimate` and `keepsCallersExpiryTimeThatEqualsEstimateOfAnotherKey`.
