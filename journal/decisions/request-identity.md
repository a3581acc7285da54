# The log decides the outcome of a request

## Problem

Five known issues gave wrong answers about repeats: `request-without-identity`, `repeat-after-key-expiry`, `answer-during-running-call-pays-twice`,
`id-names-earlier-payment` and `future-timeout-omits-call`. Eight expected-failure tests in Java showed them. On real processes, 5 of 5 HTTP sales applied after their repeat
was told `not_applied`, and a payment was charged twice. Two of the five came from the fix of an earlier bug.

They have one cause. Three promises cannot all hold: a repeat never commits twice, a key is reusable after its lifetime, and a call carries only the key.
A late repeat and a new request are the same bytes. The client guessed from lists of callers and running calls.

## Options

| Option | Result |
|---|---|
| Track callers more exactly | Tried before and reverted: [cubic cost](../bugs/requests/overlapping-unknown-commits-cubic-cost.md) and [false duplicates](../bugs/requests/abandoned-call-false-duplicate.md). It cannot cover other processes. |
| Keep keys forever | About 120 bytes each, so 1 TB a day at 100,000 per second. |
| Commit again after the lifetime, and keep no client state | The least code, but a retry loop pays twice after a long partition. |
| The request states its deadline, and replay enforces it | Chosen. No clock and no client memory matters for safety. |

Keys with a lifetime stay, with one adapter (`RequestHistory`, `TrackedCall`). It gives a client's repeats a deadline, so they use the same check in replay.

## Decisions within it

- **A commit has no second encoding of its key.** The first plan put the key's fields into `CommitRequest`, for the gateway to expand. The record already holds
  all of them: the put, its read, and the deadline in `Validity`. Expanding in the gateway would have shifted the indexes of mismatches and of a conflict's values, and cost keyed retries a round trip.
  The price is that a refusal takes a second message, `CloseKeyRequest`, as the fence did.
- **`CloseKeyRequest` has a client's id, and a new one in each copy.** A gateway's own ids would need slots of their own in the client table. With one id for all copies, a copy that tests the deadline
  could get the verdict of an earlier copy's fence. That gave a wrong answer, and [was replaced](ids-of-closures.md).
- **"Forgotten" comes only from an abort in the log.** Comparing a snapshot's log time with the deadline is wrong after a reset of log time. So a found record with another expiry time costs one append. A deadline key's own record costs none.
- **A stored refusal has one byte of cause, not the failed conditions.** Those can be 20,000 records. Repeats get `ALREADY_REFUSED`, so that no caller indexes an empty list of them.
- **The limit of 365 days is checked with the caller's clock.** A gateway with a stale time could otherwise refuse a repeat whose first call had applied.
- **An unknown call that nobody repeats is remembered until memory is short.** Before, a call that followed it by over a lifetime was a new request, and paid again. Now it gets the earlier
  result once. A program that reuses a key and its fingerprint for a new request after an unresolved call gets that result too; the two cases are the same bytes.

## Wrong guesses

- "The adapter needs no running calls." A call that commits and returns before an overlapping call ends as unknown leaves a key that expires before the second call's limit.
  So a history counts its running calls, and keeps the earliest limit. It still tracks no callers.
- "The key id covers every running call." A call whose future the caller has completed would retry after the fence, and commit after "not applied". Such a call now sends no further record (`rule9_abandoned_call_retries`).
- "350 lines replace the code for repeats." The adapter has 470 lines instead of 532. With deadlines, stored refusals, key ids and the gateway's part, all classes for keys have 1,338 instead of 876.
  Dropping keys with a lifetime would remove the adapter and the fence.

## Evidence

`request_model.pml` (18,037 states) and `key_id_model.pml` (2.2 million) pass, and 13 mutants fail. `key_fence_model.pml` is the former model of the fence, which is unchanged. The models are not composed, and
`RequestHistory` is only tested, in `SharedThreadRepeatScenarioTest` and the random simulation. Speed was not measured. A commit without reads and with a lifetime key now needs a time that is at most 1 s, or 1% of the lifetime, old,
which can cost a thread one more keyless read per such interval.
