# forgotten-within-lifetime

**Found by** an independent tester (a model), whose history checker reported `FORGOTTEN_WITHIN_LIFETIME` once in 98,000 calls. It is open, and has no test.

**Symptom.** All readers of a shard restarted during a call whose key another call had closed. The call ended as "forgotten", although the key's lifetime had not passed. That is an unknown outcome, and no wrong answer.

**Cause.** The fix of [expired-commit-reported-as-refusal](expired-commit-reported-as-refusal.md) reads the key at snapshots since the call's start, and a restart ends those. Before, the call was refused, possibly wrongly.

**Fix to try.** A call that began less than one lifetime before the fence cannot have missed an expired commit. It can have missed a deleted one.
