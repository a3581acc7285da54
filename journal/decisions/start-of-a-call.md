# A call with a lifetime key has a start position

## Problem

A refusal of a key with a lifetime stores nothing, so that a later call can commit. It must still stop every earlier call, and [did not stop their retries](../bugs/requests/clients-running-call-commits-after-refusal.md).
So a client must know whether a fence precedes or follows its call.

## Options

| Option | Result |
|---|---|
| Store every refusal | It is exact, but ends the documented reuse of a refused key. Deadline keys do that. |
| Start at the first snapshot or origin position | It is free, but that position can be a second old. A new call would be refused for the fence of one that had already ended. A function that is slow before its first read would not be covered. |
| A barrier before the first attempt | It doubles the latency of a conditional commit. |
| A barrier beside the first attempt | Chosen for Java. A first attempt at an older position needs no check, because replay validates the key from there. |
| The first `transactionId` | Chosen for HTTP and Python, which fetched an id anyway. Later attempts name it as `firstTransactionId`. |
| The start in the `retryToken` | It needs no new field, but a gateway of 0.4.0 would refuse every token during an upgrade. |

## Decisions within it

- **A stopped call closes its key too.** Otherwise it could report a refusal while the repeat whose fence stopped it goes on to commit. Both are now refused, or both see the commit.
- **The reason is `ALREADY_REFUSED`,** as with a deadline. `CANCELLED` is a `conflict` over HTTP, which clients retry.
- **A lost attempt over HTTP writes no fence** if its caller retries. It did before, and that fence would have stopped the caller's own next attempt.
