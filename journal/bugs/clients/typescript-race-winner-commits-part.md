# typescript-race-winner-commits-part

**Found by** an independent tester (a model), on real processes. It followed from [the exemption of a race's losers](typescript-timeout-race-refuses-commit.md).

**Symptom.** With a timeout around the function's whole body, a missing `await` in that body committed half a transfer.

**Cause.** The winner starts in the same synchronous step as the loser, so all that it created was exempt too.

**Fix.** What an async function has created is not exempt once that function has ended. The chain of continuations that settled its promise leads back to its first `await`.

**Cost.** None that was measured. A winner that is a plain chain of `then` still counts as a part of the loser's step.

**Tests.** "commits nothing if an await is missing in the winner of a race" in `misuse.test.mjs`.
