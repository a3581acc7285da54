# typescript-races-block-event-loop

**Found by** an independent tester (a model), on real processes. It was a regression of [the detection of a missing `await`](typescript-late-call-commits-part.md), and was never released.

**Symptom.** After a function had raced 3,000 lookups against timeouts, the client blocked the event loop for over 10 s, and the call timed out.

**Cause.** `excludeLosers` compares each ancestor of each pending promise with each loser, synchronously and without a bound.

**Fix.** It runs only while the square of the pending promises, times all promises, is at most 100 million. Above that, losers count as work, which can only delay the commit.
Counting all promises as losers would avoid the delay, but commit a part after a missing `await`. Each promise's parsed stack trace is now cached, because the wait polls every millisecond.

**Cost.** From about 100 to 200 races whose losers stay pending, each attempt waits for 1 s, as it does for any other pending promise. Aborting the losers avoids that.
The remaining work is linear. In ten shapes of races on Node 20, the event loop was blocked for at most 0.1 s with 3,000 lookups, and 0.34 s with 10,000.
The tester's script, whose function never yields to the event loop, went from 8.9 s to 0.5 s.

**Tests.** In `misuse.test.mjs`, "counts the losers of very many races as work" fails without the fix, and "commits after very many races …" covers the correct program. The tester's script is the reproduction of this name.
