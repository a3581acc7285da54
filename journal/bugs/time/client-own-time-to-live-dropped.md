# client-own-time-to-live-dropped

**Found by** an independent tester (a model) of the clients.

**Symptom.** A transaction put a hold with a time to live, and then updated it with the `expiryTime()` that it read, as the manual says. The hold became permanent.

**Cause.** A time to live starts at the commit, so the read of an own write had no expiry time, like that of a permanent record.

**Fix.** The read returns the client's time plus the time to live. A put with exactly that time becomes a put with the time to live again, so the client's clock never reaches the record.

**Test.** `OwnWritesTest`.
