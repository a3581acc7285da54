# delayed-first-request-passes-refusal

**Found by** a developer (a model), as the limit of [an earlier fix](clients-running-call-commits-after-refusal.md).

**Symptom.** Call A with a lifetime key begins, and its first request is delayed. Call B with that key is refused. A's request then arrives, and commits.

**Cause.** A call starts at its first barrier, which follows B's fence.

**No fix is possible** while a refusal leaves such a key unused, and the promises depend on no clock and no bound on delays. Take any protocol, and two runs:

1. A begins before B. Each of its requests takes `d`, and each reply no time. B runs and is refused within the first `d`.
2. A begins `d` later, after B has returned. Each of its requests takes no time, and each reply `d`.

The cluster receives the same messages at the same times. A measures the same durations, and its wall clock shows the same times if it is `d` behind in the second run. So A ends alike in both.
The released manual requires that it commits in the second, because the key is unused. So it commits in the first.

**Considered.**

| Option | Why not |
|---|---|
| Send the call's age or wall clock | Both are equal in the two runs. |
| Start at the last position that the client knew before the call | It refuses the second run too. A new client knows none. |
| Store every refusal | It refuses the second run too. A key with a deadline does that, and is the remedy. |

Even exact clocks would not protect a purchase: a process that pauses just before the call, instead of just after its start, is the second run.

**Test.** `RunningCallScenarioTest.refusesCallWhoseFirstRequestArrivesAfterRefusal` is expected to fail.
