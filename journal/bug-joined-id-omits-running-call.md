# joined-id-omits-running-call

**Found by** an independent tester (a model) of the clients, in Java and in Python.

**Symptom.** Calls A and B of one client overlap with one idempotency key while replies are lost, and only B applies. A ends as unknown, and its caller repeats it at once.
B ends as unknown, and then the repeat does. The repeat's id names only A, so it resolves to "not applied" for a sold seat. B's own id is right, and so is a repeat that starts after B has ended.

**Cause.** The fix of [java-repeat-names-other-commit](bug-java-repeat-names-other-commit.md) is incomplete. A commit is registered only when its call ends,
and `Repeat` and `resolve_earlier_commits` list the commits once, at the repeat's start.

**Open.** No fix was attempted, for lack of time to test one.

**Proposed fix.** List the commits again when the repeat reports. That still omits a call that is running then, so a complete fix registers each commit with a key when it is sent.

**Tests.** `SharedThreadRepeatScenarioTest.resolvesCallThatEndsDuringRepeatByIdOfRepeat` and `test_resolves_running_call_by_id_of_repeat` are expected to fail. In the second, B outlasts the repeat.
