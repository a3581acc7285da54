# java-repeat-names-other-commit

**Found by** an independent tester (a model) of the core.

**Symptom.** Two overlapping calls with one idempotency key ended as unknown, and the second had committed. Its repeat failed with the first call's id, and `resolveOutcome` of that denied the sale.

**Cause.** A repeat resolves all open commits of its key on its thread, but an exception has one id.

**Fix.** A repeat names a commit of its own client if there is one.

**Open.** If both calls were of one client, a repeat does not show which of them it repeats. Running the calls of one key in turn would leave only one open commit. That was not attempted:
it adds a queue to every call with a key, in which a stalled call delays its own repeat.

**Tests.** `SharedThreadRepeatScenarioTest.namesOwnCommitBesideThatOfOtherClient`. `namesOwnCommitBesideOverlappingCallOfSameClient` is expected to fail.
