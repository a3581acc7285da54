# typescript-late-call-commits-part

**Found by** an independent tester (a model) of the TypeScript client.

**Symptom.** With a missing `await`, half a transfer committed, and the call succeeded.

**Cause.** The client saw only work that was waiting for one of the transaction's reads, not for a timer, a file or another service.

**Fix.** `WorkTracker` records every promise that the function and its callees create, with `v8.promiseHooks` and an `AsyncLocalStorage`. The commit waits until all have settled. It fails if one then uses the transaction, if one was rejected and nobody received the error, or after 1 s; that error shows where the promise was created.

An earlier attempt rejected this, because it would refuse background work such as logging. Waiting for that work keeps it legal. Of 12 correct uses of Node's library, only two kinds left promises pending for good, and both are recognized by their stack trace: web streams, which `fetch` creates, and a plain promise that has lost a `Promise.race`.

**Limit.** A callback that no promise represents, such as that of an event emitter, can still keep the transaction, as another thread can in Java or Python. No `await` is missing there, and the late call throws. Timers are not tracked, because connection pools leave idle timers behind.

**Cost.** A transaction of one read and one put takes 620 to 690 us of the client's CPU instead of 410 to 490 (Node 20). Tracking the client's own reads too cost 1,000 to 1,100 us, mostly for stack traces. A function that leaves work of over 1 s behind now fails.

**Tests.** The cases "commits nothing if …" in `misuse.test.mjs`, of which eight fail without the fix, and "commits beside work that cannot lose a write". They pass on Node 20 and 24.
