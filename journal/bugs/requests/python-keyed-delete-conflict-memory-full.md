# python-keyed-delete-conflict-memory-full

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** With a full reader, a Python transaction that had an idempotency key and only deleted failed with `memory_full` after one conflict. So did any function with a key and
without writes. With `read-only` credentials, such a Java function failed with `PERMISSION_DENIED`. And each lost attempt of a Python transaction with a key appended two records.

**Cause.** A call that commits nothing needs a [fence](java-payment-repeat-not-held.md), which was a put. A fixed id was also cancelled separately.

**Fix.** My first fix admitted only the fences of calls that tried to delete. Now [every fence is a delete](fence-removed-before-lifetime.md).
A client that may not commit cannot be repeating a commit, so its call only looks the key up, as in 0.2.0.
Omitting the cancellation after a fence [hid the commit of another request](reused-id-with-key-409.md), so both records remain.

**Limit.** While the disks refuse deletes too, such a call fails with `DISK_FULL`. Only a write can stop an earlier commit, so any other answer could be wrong.

**Tests.** `FullMemoryScenarioTest.runsFunctionWithoutWritesWithIdempotencyKeyOfAnyShard` and `reportsFailedConditionOfDeleteWithIdempotencyKeyOfAnyShard`;
`RepeatTest.returnsResultWithoutWritesToClientWithReadOnlyAccess`; `RepeatScenarioTest.appendsOnlyFenceAndCancellationForFailedConditionWithId`.
