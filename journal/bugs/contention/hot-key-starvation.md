# Transactions that never got their turn

Reports: history-wide-write-starves, history-single-attempt-starves, history-python-starves and http-python-hot-key-starvation, by two independent
testers (models), of request histories and of the HTTP API. None needs a fault.

**How it showed.** Beside 32 buyers of one key, these timed out while thousands of others committed: a write of 40 seats, `client.deleteRange`, a
`beginTransaction` on a price that the buyers only read, and every Python transaction that read and wrote the key.

**Causes.** A refused writer was last in the queue again, unless its retry loop queued for the right key.

- A claim has 32 writes. The client put the refused key first, but looked for it only among its reads.
- A last attempt that met a reservation of a key that it had read was sent again without queueing, on the assumption that the holder would write the key.
- HTTP had no reservation that lasts from a read to a commit.

**Fix.**

- A claim that omits writes names the causes of its refusals, which are the hashes of keys or partitions. The client need not find the key.
- A holder whose record is refused keeps its id and its rank, so it waits for finitely many others, whatever it writes.
- A turn that was lost after more than 250 ms lengthens the next lease, because a large record can outlast it.
- A last attempt queues after three resends.
- `/v1/reserve`, `/v1/unreserve` and a `reservationId` in `/v1/commit`, on `AsyncReservation`. Python uses them when it starves.
- A conditional commit that finds a version outdated in its turn no longer dismisses the waiters. Its caller will read again and write, and the waiters' last
  attempts would have collided.

Rejected on paper: a reservation as part of `/v1/read`, because the claim needs all reads of the last attempt, and a request that blocks until its
turn, because Python could not tell it from a paused gateway. So `/v1/reserve` is a long poll of at most 1 s under the caller's id.

**Long queues.** A Python commit waited in a queue for the 3 s of one request, and then joined it again at its end. So a write whose conditions
kept holding starved beside a queue of over 2.6 s. That refusal now names the key, and Python cancels the commit's id and calls `/v1/reserve`, as
`test_reserves_turn_in_queue_that_outlasts_one_request` shows. The change to Python alone passed that test, which mocks the refusal, but not a run beside 28 real writers:
the refusal named only keys with a condition. `StarvationScenarioTest.namesWrittenKeyWhoseQueueIsTooLong` covers that half.

**Cost.** `Claim` has a new field. A wide write can pass a later holder of a key that it has not claimed, which then loses that attempt to a real write.
A single attempt that meets a slow holder waits for the queue before it learns of its conflict. A Python turn holds the key for four or five HTTP requests.

**Tests.** `StarvationScenarioTest`, `ReservationTest.keepsRankOfHolderWhoseRecordIsRefused` and `python/tests/test_contention.py`. The first version of
the scenario with more hot keys than a claim holds passed without the fix: its first 32 keys were hot too, and that wait outlasted the other queues.
