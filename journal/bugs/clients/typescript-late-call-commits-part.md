# typescript-late-call-commits-part

**Found by** an independent tester (a model) of the TypeScript client.

**Symptom.** With a missing `await`, half a transfer committed, and the call succeeded.

**Cause.** The client saw only work that was waiting for one of the transaction's reads, not for a timer, a file or another service.

**Fix.** `WorkTracker` records every promise that the function and its callees create, with `v8.promiseHooks` and an `AsyncLocalStorage`. The commit waits up to 1 s for them. It fails if one then uses the transaction, or has an unhandled rejection.
An earlier attempt rejected this, because it would refuse background work such as logging. Waiting for that work keeps it legal.

**Open.** Three kinds of late work equal correct programs, [which a stricter rule refused](typescript-timeout-race-refuses-commit.md):

| The late write comes from | The correct program that looks the same |
|---|---|
| A plain callback, such as that of a timer or an emitter | The idle timer of a connection pool |
| The loser of a race, or work that was started in the same synchronous step | `Promise.race([lookup, timeout.then(throwTimeout)])` |
| Any promise, after over 1 s | A connection's loop that starts at its first use, or [a shared limiter](typescript-shared-limiter-refuses-commit.md) |

The two sides differ only in whether a closure holds the transaction. Only a full garbage collection could tell that, at each such commit. Java and Python have the same limit with threads.

**Cost.** A transaction of one read and one put takes 620 to 690 us of the client's CPU instead of 410 to 490 (Node 20). Tracking the client's own reads too cost 1,000 to 1,100 us, mostly for stack traces.

**Tests.** The cases "commits nothing if …" in `misuse.test.mjs`, of which eight fail without the fix, and "commits beside work that cannot lose a write". They pass on Node 20 and 24. The cases "is expected to commit half a transfer …" assert the open bug, so they fail once it is fixed. They replace a `todo`, whose loser never wrote and which accepted any failure.
