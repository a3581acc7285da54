# typescript-shared-limiter-refuses-commit

**Found by** an independent tester (a model), on real processes. It was a regression of [the detection of a missing `await`](typescript-late-call-commits-part.md), and was never released.

**Symptom.** Of 40 purchases that awaited a lookup through one concurrency limiter, the first two failed with "must await all of its work", and their idempotency keys stayed refused.

**Cause.** A limiter starts the next task in a continuation of the previous one, so the tasks of others ran in the first caller's context. A promise of the application's code that was pending after 1 s failed the transaction.

**Fix.** Neither a context nor a stack trace shows who owns a promise, so that rule is deleted, with its distinction of libraries and applications. Only a late call of this transaction, or an unhandled rejection, fails it.
The wait also ends after half of the remaining time, because it could use up a short timeout. So a wrong guess about a promise now only delays a commit.

**Cost.** A write that follows a missing `await` by over 1 s is again too late, as in 0.4.0, so a part of its transaction commits. In an independent tester's 20 cases, 6 now commit a part, against 3 before this fix.
The caller that finds a limiter idle waits until it is idle again, for at most 1 s.

**Tests.** "commits while a shared limiter runs another caller's task …" and "leaves time for the commit …" in `misuse.test.mjs`.
Three tests had expected the refusal of work that never wrote before the commit. Their writes now arrive during the wait, and the former shape is "is expected to commit half a transfer whose other half is work that outlasts the wait".
The lookups would pass for any rule now, so they run with a stopped clock, which shows that they do not wait. Two that do wait became the test of the short timeout.
