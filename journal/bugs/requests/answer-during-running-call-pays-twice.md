# answer-during-running-call-pays-twice

**Found by** an independent tester (a model) of the clients, in Java and in Python.

**Symptom.** Calls A and B of one client overlap with one idempotency key. A applies and ends as unknown, and its repeat gets the duplicate while B still runs.
B ends as unknown after the key's expiry. Its immediate repeat commits again.

**Cause.** The answer to A's repeat ends the client's memory of the commit, although B has had no answer. It is a case of [repeat-after-key-expiry](repeat-after-key-expiry.md).
The reverted attempt to fix that bug missed it, because a running first call had no entry on the commit.

**Open.** No fix was attempted, because no time was left to test one. A lifetime that exceeds the duration of all calls and repeats of a request avoids it.

**Test,** expected to fail. `SharedThreadRepeatScenarioTest.remembersCommitForCallThatRunsDuringAnswer`. Python has none.

**Since 0.4.0** the mechanism is [replaced](../../decisions/request-identity.md), and these tests are no longer expected to fail.

**Ended by** key ids and the limit of a repeat, which the log decides. See [the decision](../../decisions/request-identity.md).
