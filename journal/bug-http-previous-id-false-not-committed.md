# http-previous-id-false-not-committed, and a proxy that repeats a commit

Both came with the transaction ids that a caller fixes, and no release had them. An independent tester (a model) found the first, and the project's own records the second.

| Symptom | Cause | Fix |
|---|---|---|
| `/v1/outcome` denied a commit that had applied. | An id could continue the slot of a finished one. Two successors of one id had random sequences, and the lower could overwrite the row of the higher. I had assumed that replay answers a lower sequence with `UNKNOWN`, but it skips rows at or below the origin position. | Each id has a slot of its own. |
| After a proxy had repeated a `POST`, Python ran its function again and committed twice. | The second copy failed its conditions because of the first, or was refused for overload, and neither answer came from the log. | `FixedIdConfirmation` appends a cancellation before it reports a failed condition or a duplicate. Python resends the same id after a transient refusal. |

A sequence that grows with the origin position would have kept the slots, but both need nearly 64 bits.

**What remains.** A refusal for capacity is not confirmed, because the cancellation would take the disk space or the capacity that is lacking. So if a proxy repeats a commit, only the second copy is
refused, and the call then ends, it reports a commit as not applied. The release did the same. HTTP forbids that repeat.

**Cost.** Each commit with a fixed id takes a row of the client table, so 2.5 million of them end the time in which an outcome can be resolved. A failed condition under such an id is an append.

**Tests.** `FixedTransactionIdTest`; in Python, `test_commits_once_if_proxy_repeats_request` and the two after it.
