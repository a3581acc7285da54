# java-repeat-names-other-commit

**Found by** an independent tester (a model) of the core.

**Symptom.** Two overlapping calls with one idempotency key ended as unknown, and the second had committed. Its repeat failed with the first call's id, and `resolveOutcome` of that denied the sale.

**Cause.** A repeat resolves all open commits of its key on its thread, but an exception has one id.

**Fix.** A repeat names the commits of its own client if there are any. It does not show which of that client's calls it repeats, so its id joins all of theirs.
`JoinedIdLookup` decides each, and reports "not applied" only if none has applied. The Python client had the same mistake, and now joins its ids too.

**Rejected by reasoning.** Running the calls of one key in turn adds a queue to every call with a key, in which a stalled call delays its own repeat.
An id of the usual length that is marked as one of several could never resolve to "not applied".

**Cost.** Such an id is 83 characters longer for each further commit.

**Tests.** In `SharedThreadRepeatScenarioTest`, `namesOwnCommitBesideThatOfOtherClient` and `resolvesAllOverlappingCallsOfClientByIdOfRepeat`; in Python, `test_resolves_all_overlapping_calls_by_id_of_repeat`.
As an expected failure, the second demanded the id of the sale, which no client can know. It now demands the right outcome, whichever call has applied.
