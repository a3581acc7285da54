# A delete with an idempotency key was refused for lack of space

Report: keyed-delete-memory-full, by an independent tester (a model).

**How it showed.** With a full reader, an HTTP delete that had an idempotency key got 507, although deletes are the remedy.

**Cause.** The key's record is a put, and `Gateway.checkCapacity` counted it, for full disks too.

**Fix.** A commit of deletes and one record of a system table counts as deletes only. Other keyed commits stay refused if their key falls into the full shard, because they free nothing.

**Cost.** Such a record takes memory above the limit until it expires.

**Test.** `FullMemoryScenarioTest.acceptsDeletesWithIdempotencyKeysOfAnyShard`.
