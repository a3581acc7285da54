# joined-id-omits-running-call

**Found by** an independent tester (a model) of the clients, in Java and in Python.

**Symptom.** Calls A and B of one client overlap with one idempotency key while replies are lost, and only B applies. A ends as unknown, and its caller repeats it at once.
B ends as unknown, and then the repeat does. The repeat's id names only A, so it resolves to "not applied" for a sold seat. B's own id is right, and so is a repeat that starts after B has ended.

**Cause.** The fix of [java-repeat-names-other-commit](java-repeat-names-other-commit.md) is incomplete. A commit is registered only when its call ends,
and `Repeat` and `resolve_earlier_commits` list the commits once, at the repeat's start.

**Fix.** A client registers each call with a key from its start. A repeat lists the ids when it fails: those of unknown commits, of running calls,
and of an overlapping call that has committed meanwhile. Java does not reuse the slot of such a commit, so that a lookup still finds it.

**Wrong guess.** Registering a commit when it is sent is not enough. If B gets its acknowledgement before the repeat fails, it is neither running nor unknown.

**Limit.** A call that is still running can send another commit after the repeat has failed. Only its own answer covers that one.
The fix also misses [future-timeout-omits-call](../clients/future-timeout-omits-call.md), and has caused [id-names-earlier-payment](id-names-earlier-payment.md). Both are open.

**Cost.** A map entry for each running call with a key, and a slot for each commit that overlaps with another call of its request. It was not measured.

**Tests.** In `SharedThreadRepeatScenarioTest`, `resolvesCallThatEndsDuringRepeatByIdOfRepeat` and `resolvesSuccessfulOverlappingCallByIdOfRepeat`.
In Python, `test_resolves_running_call_by_id_of_repeat` and `test_resolves_successful_overlapping_call_by_id_of_repeat`. `joined_id_model.pml` has a mutant for each omission.
