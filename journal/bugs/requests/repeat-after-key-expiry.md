# repeat-after-key-expiry

**Found by** an independent tester (a model) of the clients. The second symptom was a known limit of [an earlier fix](repeat-returns-result-of-later-request.md).

**Symptoms,** in Java and in Python, after the key has expired:

1. One caller of a client has had its duplicate or has committed, and the repeat of another commits again.
2. The cluster has forgotten the commit, and its repeat returns the result of a later request with that key.

**Causes.** The first answer ends a client's memory of the commit. And a repeat trusts the key's record unless two fingerprints differ.

**Open. One attempt failed and was reverted.** It gave a commit one entry for each caller that waited for any commit of its request. A repeat replaced one entry, and an answer removed only that.
That caused [a lost payment](abandoned-call-false-duplicate.md) and [cubic cost](overlapping-unknown-commits-cubic-cost.md), which are worse than this bug.
The same commit fixed the second symptom: such a repeat returned the record only with a fingerprint and an equal stored result. No regression was traced to that part, but it was reverted too, and no time was left to apply it alone.

The attempt did not cover two cases of the first symptom:

- Callers whose calls never overlap. No fix is possible in this API: "unknown, unknown, duplicate, call" is the same sequence for two callers as for one that then reuses its expired key,
  whose new request a duplicate would lose.
- A caller whose overlapping call has committed. A fix would remember acknowledged commits with their results. It was not attempted, for lack of time.

**Tests,** all expected to fail. In `SharedThreadRepeatScenarioTest`, `remembersCommitUntilEachOverlappingCallerHasAnswer`, `remembersCommitAfterAnswerToSequentialCallerOfSameClient` and `remembersAcknowledgedCommitOfOverlappingCaller`.
In `RepeatTest`, `returnsNoRecordOfUnidentifiedRequestAfterExpiryOfForgottenCommit`.
In Python, `test_remembers_commit_until_each_overlapping_caller_has_answer` and `test_returns_no_result_of_later_request_to_repeat_of_forgotten_commit`.

**Since 0.4.0** the mechanism is [replaced](../../decisions/request-identity.md), and these tests are no longer expected to fail.

**Ended by** deadline keys and the limit of a repeat. A key with a lifetime still commits again if another client repeats it after its expiry, which is a stated limit. See [the decision](../../decisions/request-identity.md).

## No fix is possible for another client's repeat

A key with a lifetime has committed and expired, and a new client calls with the same name, fingerprint and writes. In one run that is a late repeat, which must not commit. In the other it is a new request, such as the next month's
payment, which the released manual requires to commit. The cluster and the new client have the same state and messages in both, so no rule gives both answers.

Remembering every key forever decides for the first run, breaks the second, and needs unbounded memory. Only a field in the request tells them apart, and the deadline is that field.

**Test.** `RunningCallScenarioTest.commitsNoRepeatOfAnotherClientAfterLifetime` is expected to fail.
