# fence-starves-writer-of-same-key

**Found by** an independent tester (a model) of the fences. Version 0.2.0 does not have it.

**Symptom.** While four or more Python clients polled an idempotency key with a function without writes, the client that committed under that key timed out.

**Cause.** Each poll commits a [fence](java-payment-repeat-not-held.md), which must cancel every earlier id. The writer's reservation did not claim the key's record.

**Fix.** `/v1/reserve` takes the `idempotencyKey`, so fences wait for the writer's turn, in which it fetches its id. The tester's case now commits in 9 attempts.

The same mistake, that a fence was treated as a harmless or as a real conflict, was in two more places:

- A conditional commit without an id was sent again after each fence, and never queued. It now does.
- A fence failed the last attempt of a function with a `CONFLICT` that named no key. That attempt now takes a turn, validates the function's own reads, and commits at the new snapshot.

That made a Python call without writes wait for its own turn, with all writers of the hot key, as a later tester found (python-fence-waits-for-own-turn): its fence lacked the `reservationId`. Its validation now ends the turn first
(`test_ends_turn_before_fence_of_its_idempotency_key`). I took the waiters, whom that did not dismiss, for a cost in speed. But after a sell-out, 33 to 47 of 60 buyers timed out, one turn after the other
(python-keyed-sellout-times-out). So the failure of a version that no commit has, as in a validation, now declines the turn (`RepeatScenarioTest.dismissesWaiterUnlessFailedVersionIsOfCommit`).

An HTTP writer with an id must take that turn itself, and the manual says so. The gateway cannot retry for it, because a fence must cancel its id for good.
Beside 4 or 16 pollers, such a writer committed in its first turn in 8 of 8 runs, and without a turn starved for 6 s in 5 of 8.

**Cost.** Only a call that meets a fence takes those round trips.

**Tests.** In `RepeatScenarioTest`, `commitsWithIdInTurnWhileOtherClientsPollKey` and the two `commitsOnlyAttempt...`; in Python, `test_commits_while_other_calls_poll_its_idempotency_key`.
The first replaces a test whose writer took no turn and met a fence before every attempt, which no correct system can commit.
