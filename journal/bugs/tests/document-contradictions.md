# document-contradictions

**Found by** an independent tester (a model), who listed the manual's promises. Seventeen pairs of statements disagreed. The stronger one is the promise, unless it is a plain
error of the text or cannot be met.

| Subject | Result |
|---|---|
| Deletes on full disks | The promise stands; see full-disks-refuse-deletes. |
| Which writes a full reader refuses | An error of the summary, which claimed more refusals than occur. |
| A delayed Python request applied twice | The code was fixed. |
| An incomplete `log verify` exited with 0 | The code was fixed. |
| An idle gateway's readiness | An error of the text: it probes reads, and misses only faults that affect commits alone. |
| An interrupted `restore` | The promise stands; see interrupted-restore. |
| A passed deadline | An error of the protocol page: the outcome is unknown only with a commit in flight. |
| A snapshot's 30 or 33 s | The changelog had rounded it. |
| HTTP's guarantees | They hold for each request, and a page is one request. A snapshot that is too old is a `conflict`. |
| `HIGH` priority in a long queue, and which attempts can starve | See hot-key-queue-refusals and long-attempt-starvation. |
| `checkpoint` and a backup's lease | An error of the feed's page: the lease holds. |
| `MaxAttemptCount` and reservations | No contradiction in the code: an attempt that a reservation repeats counts toward the limit. |
| `read-only` access from Python | The identities' table now names the exception. |
| HTTP without `http_address` | An error of the text. |
| Counters in a replica from the feed | The page lacked `scanCounterTable`. |
| A member that does not return after a power loss | No fix is possible without [trusting disks](../storage/clean-stop-volume-snapshot.md). The runbook names `declare-lost`. |
