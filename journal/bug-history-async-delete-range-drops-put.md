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

That left a deletion that exceeded a limit *before* the function ended: only its future failed, and if the function ignored that, the rest committed. The client cannot know whether
a future was checked, so in the asynchronous API a failed deletion now fails the attempt, as a failed read does. The blocking call throws, and its caller can still continue.

**Cost.** The deletions of one attempt scan one after the other. A queued write that exceeds a limit of the transaction fails the commit instead of its own call.
An asynchronous function cannot fall back to a smaller deletion within the same call.

**Tests.** `DeletionTest`, from `keepsPutsThatFollowUnfinishedDeletion` to `failsTransactionWhoseQueuedWriteExceedsLimit`.
