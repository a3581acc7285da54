# typescript-shared-deadline-commits-part

**Found by** an independent tester (a model), on real processes. It is a part of [typescript-late-call-commits-part](typescript-late-call-commits-part.md).

**Symptom.** Two successive reads raced against one timeout promise. A later missing `await` then committed half a transfer.

**Cause.** A loser includes the step that created it, up to its race. If the race is in a later step, that includes the function's own `await`, and so the whole rest of the function.

**Fix.** The `await`s of an async function that has ended are no part of a loser, nor is the continuation that leads to the race. The tester proposed only the second rule, which misses a race in a callee.

The wrong exemption had hidden delays of correct programs, so a loser now also includes what it waits for, and the handlers that it got before a race, or with `catch`.
One such program was already affected: a race against an async function that awaits a timer from an earlier step.

| 27 ways to race, with 22 kinds of timeout | Before | After |
|---|--:|--:|
| Correct programs that are refused or wait for 1 s, of 594 | 65 | 0 |
| Missing `await`s that are not seen, of 594 | 421 | 12 |

Node 20 and 24 agree after the fix. In the remaining 12, the timeout is an async function that returns a promise, and the transaction's function also returns one instead of awaiting it.

**Cost.** Work that follows such a race, and is not awaited, now delays the commit by up to 1 s, as it does without the race.

**Tests.** In `misuse.test.mjs`, the four cases of "a shared timeout", and the lookup with "an async function that awaits a timer" fail without the fix. The lookup with "a shared timer" fails without its rule for handlers.
