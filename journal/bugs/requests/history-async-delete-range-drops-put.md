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

That broke a correct program of 0.2.0, which catches the failure and deletes a smaller range. The client can know one thing: a call, or the end of the function, that occurs on the thread
and within the completion of the failed future comes from a handler of it. Then the failure no longer counts.

**Cost.** The deletions of one attempt scan one after the other. A queued write that exceeds a limit of the transaction fails the commit instead of its own call.
A handler that continues on another thread, or that is added after the failure, still fails the transaction.
A subclass of the future could notice that a handler exists, but not whether it will recover or only logs. The second kind would then commit without its deletion, or not, depending on timing, which is worse than a failure without effect.

**Tests.** `DeletionTest`, from `keepsPutsThatFollowUnfinishedDeletion` to `failsTransactionWhoseQueuedWriteExceedsLimit`.
