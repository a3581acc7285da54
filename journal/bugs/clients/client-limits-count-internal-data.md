# client-limits-count-internal-data

**Found by** an independent tester (a model) of the clients.

**Symptom.** Transactions of 20,000 writes or reads were refused if they had an idempotency key, and so was one of 8 MiB after 20,000 reads.

**Cause.** The limits of the record were those of the caller, but the record also holds the idempotency record and 8 bytes per read.

**Fix.** The client checks the caller's limits, and servers check `MAX_RECORD_KEYS` and `MAX_RECORD_BYTES`, which have room for both.
The bounds of scans still share the size with the writes. A separate limit for them would let an entry, which holds the written sort keys twice, exceed a frame.

**Tests.** `LimitsTest`, and `ClientApiTest.commitsAtAllLimitsWithIdempotencyKey` on a cluster.
