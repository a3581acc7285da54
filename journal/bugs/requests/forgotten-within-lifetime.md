# forgotten-within-lifetime

**Found by** an independent tester (a model), whose history checker reported `FORGOTTEN_WITHIN_LIFETIME` once in 98,000 calls.

**Symptom.** All readers of a shard restarted during a call whose key another call had closed. The call ended as "forgotten", although the key's lifetime had not passed. Eviction, which also ends snapshots, had the same effect. That is an unknown outcome, and no wrong answer.

**Cause.** The fix of [expired-commit-reported-as-refusal](expired-commit-reported-as-refusal.md) reads the key at snapshots since the call's start, and a restart ends those. Before, the call was refused, possibly wrongly.

**Fix.** The conflict table is in every checkpoint, but a commit and a fence write the same hash. So the call asks whether an outcome was *removed* since its start, after its own fence has found none.
A purge already writes a second hash of its key. A deletion of keys, and a fence that replaces an expired record, now also delete a marker of that key; the gateway adds that, so it covers every client. Without either hash, the call is refused.

**Rejected.** Refusing within one lifetime of the start misses deletions, and calls that give the key a shorter lifetime. A second hash in every commit would cost the hot path. One marker for all keys was the first fix: an independent tester (a model) showed that the deletion of any other key then made the call forgotten (requests-other-key-deletion-forgets-call).

**The gaps of [the search](requests-fence-hides-expired-commit.md).** A reader that ignored `changedSince` returned its newest snapshot, which could pass for the key's last write. That had a third cause, which reproduces: a stored result of over 16 KiB, whose read took a path without the selector.
The call now fences the key first, and searches up to that fence with an exact selector. A reader that has discarded the start [refuses](requests-restarted-replica-hides-commit.md), and the conflict table then decides. One of an earlier version names the fence, and is asked again with the former selector.

**What remains.** Without snapshots, a call is still forgotten if its own key has lost an outcome since its start, or if the conflict table has evicted that start. So it is [below cluster version 6](old-gateway-deletion-hides-commit.md).

**Cost.** A deletion of keys has twice as many deletes. A stopped call makes one read less for each fence.

**Tests.** `refusesCallAfterRestartOfReadersOnlyIfKeyHadNoCommit`, `refusesLongCallOnlyIfKeyHadNoCommit` and `returnsCommitWithLargeResultBehindFence` in `RunningCallScenarioTest`, three mutants of `KeyRemovals`, and `key_removal_model.pml`.
