# typescript-timeout-race-refuses-commit

**Found by** an independent tester (a model), on real processes. It was a regression of [the detection of a missing `await`](typescript-late-call-commits-part.md), and was never released.

**Symptom.** A function that awaited `Promise.race` of a lookup and a timeout failed, and its idempotency key stayed refused. A missing `await` of `finished(stream)` was not seen.

**Cause.** Only a loser without a parent or continuation was exempt. The client also inferred unhandled rejections from the hooks, which miss some of V8's and Node's own handlers. The exemption of web streams covered all of `end-of-stream`.

**Fix.** A decided race exempts what was created in the same synchronous step as its losers, and whatever that creates later. Node's own events report unhandled rejections. A pending promise of a library, or one that nothing continues, delays the commit by 1 s, but no longer fails it.

**Cost.** That delay, and the cases that stay open.

**Tests.** "commits after a lookup with …", "commits nothing if an await is missing after a race", and the case of a stream, in `misuse.test.mjs`.
