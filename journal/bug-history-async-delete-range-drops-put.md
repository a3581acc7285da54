# history-async-delete-range-drops-put

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** In the asynchronous API, `tx.deleteRange(partition)` followed by `tx.put(seat, PAID)` committed without that put.
A `get` after the call still returned the deleted record, and a function that did not return the deletion's future committed without the deletion.

**Cause.** A deletion knows its keys only when its scan returns. It added its deletes to the write buffer then, over whatever had been written meanwhile.

**Fix.** `CallQueue` holds the reads, writes and further deletions that follow an unfinished deletion, and the end of the attempt, and runs them in their order.

| Option | Why not |
|---|---|
| Refuse every call during a deletion | Breaks correct programs, such as two deletions in different partitions. |
| Number the writes, and skip the later ones | Repairs the put only. Each later read would need its own copy of the buffer. |

**Cost.** The deletions of one attempt scan one after the other. A queued write that exceeds a limit of the transaction fails the commit instead of its own call.

**Tests.** `DeletionTest`, from `keepsPutsThatFollowUnfinishedDeletion` to `failsTransactionWhoseQueuedWriteExceedsLimit`.
