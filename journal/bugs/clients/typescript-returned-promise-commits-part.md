# typescript-returned-promise-commits-part

**Found by** an independent tester (a model), on real processes. It is a part of [typescript-late-call-commits-part](typescript-late-call-commits-part.md).

**Symptom.** The winner of a race ended with `return moveAmount(transaction)`. A missing `await` in that callee committed half a transfer. With `return await`, nothing committed.

**Cause.** A loser included its whole step, except the `await`s of ended calls. Those are found from the continuation that settles a call, which for a returned promise is the engine's own. A handler of `then` is no ended call at all.

**Fix.** A continuation that has ended belongs to a loser only if an async function that started earlier in its step is still open, or if it was created in an executor after an open promise.
This only turns losers into work, so it cannot hide a missing `await` that was seen before.

| 27 ways to race, with 22 kinds of timeout | Missed before, of 594 | Missed after | Correct programs that wait |
|---|--:|--:|--:|
| The winner awaits its callee | 12 | 12 | 0 |
| It returns the callee's promise | 182 | 29 | 0 |
| A handler returns it | 182 | 29 | 0 |

Node 20 and 24 agree. In the 17 further misses, the timeout is an async function that starts before the winner, in the same step.
The tester's random programs show that in 6 of 3,000. A further rule of the tester gave 0 of 4,500 on Node 20: follow a returned promise back to the call that ended, and never count a promise of `then` as part of an open async function.
It is not in the client. It matches one more form of stack trace, was not run on Node 24 or reviewed, and earlier rules of that kind had refused correct programs.

**Cost.** Of 13 other kinds of loser, two now delay the commit by 1 s: the `next()` of an async generator that has passed an `await`, and a promise whose resolver is called by a detached chain outside its executor.
Like any other work, they fail the transaction only if they use it after its end.

**Tests.** In `misuse.test.mjs`, both cases of "… returns to a race" fail without the fix. The lookup with "an executor that continues" covers the rule for executors.
