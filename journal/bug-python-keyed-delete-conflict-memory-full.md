# python-keyed-delete-conflict-memory-full

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** With a full reader, a Python transaction that had an idempotency key and only deleted failed with `memory_full` after one conflict.

**Cause.** The failed condition needed a [fence](bug-java-payment-repeat-not-held.md), which was refused as a put.

**Fix.** The fence of a call that only deletes is itself a delete with a key, which a full store admits. It takes no more memory than the call would have.
Admitting every fence would let the refusals of a sold-out sale exceed the memory limit.

**What remains.** A function with a key and without any write fails while the key's shard or the disks are full.

**Test.** `FullMemoryScenarioTest.reportsFailedConditionOfDeleteWithIdempotencyKeyOfAnyShard`.
`runsFunctionWithoutWritesWithIdempotencyKeyOfAnyShard` shows the remainder, and is expected to fail.
