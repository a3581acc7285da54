# http-previous-id-false-not-committed, and a proxy that repeats a commit

Both came with the transaction ids that a caller fixes, and no release had them. An independent tester (a model) found the first, and the project's own records the second.

| Symptom | Cause | Fix |
|---|---|---|
| `/v1/outcome` denied a commit that had applied. | An id could continue the slot of a finished one. Two successors of one id had random sequences, and the lower could overwrite the row of the higher. I had assumed that replay answers a lower sequence with `UNKNOWN`, but it skips rows at or below the origin position. | Each id has a slot of its own. |
| After a proxy had repeated a `POST`, Python ran its function again and committed twice. | The second copy failed its conditions because of the first, or was refused for overload, and neither answer came from the log. | `FixedIdConfirmation` appends a cancellation before it reports a failed condition or a duplicate. |

A sequence that grows with the origin position would have kept the slots, but both need nearly 64 bits.

**A refusal for capacity** holds only for its own copy. Python first resent the same id, but a full disk or the deadline then ended the call as not applied, although the first copy had committed.
It now resolves the id after every such refusal, and reports an unknown outcome if it cannot. The gateway cannot do that for it, because it refuses some requests before it reads their id.
So each refused Python commit appends a cancellation, which is admitted like a delete.

**Cost.** Each commit with a fixed id takes a row of the client table, so 2.5 million of them end the time in which an outcome can be resolved. A failed condition under such an id is an append.

**Tests.** `FixedTransactionIdTest`; in Python, `test_commits_once_if_proxy_repeats_request` and the five after it.
