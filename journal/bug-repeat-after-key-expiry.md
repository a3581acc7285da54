# repeat-after-key-expiry

**Found by** an independent tester (a model) of the clients. The second symptom was a known limit of [an earlier fix](bug-repeat-returns-result-of-later-request.md).

**Symptoms,** in Java and in Python, after the key had expired:

1. One caller of a client had had its duplicate, and the repeat of another committed again.
2. The cluster had forgotten the commit, and its repeat returned the result of a later request with that key.

**Causes.** The first answer ended a client's memory of the commit. And a repeat trusted the key's record unless two fingerprints differed.

**Fixes.**

1. A commit has one entry for each caller that waits for any commit of its request. A repeat replaces one entry, and an answer removes only that. A key that was deleted on purpose still removes all.
2. Such a repeat returns the record only if the call has a fingerprint and the stored results are equal. Otherwise its outcome stays unknown.

**Cost.** If one of two overlapping callers never repeats, the next call within a lifetime of its report is a duplicate, as it is after a single caller.
Without a fingerprint, the repeat of a forgotten commit stays unknown after the lifetime, even if the record is its own.

**Open.**

- Callers whose calls never overlap. No fix is possible in this API: "unknown, unknown, duplicate, call" is the same sequence for two callers as for one that then reuses its expired key,
  whose new request a duplicate would lose.
- A caller whose overlapping call has committed. A fix would remember acknowledged commits with their results. It was not attempted, for lack of time.

**Tests.** `SharedThreadRepeatScenarioTest.remembersCommitUntilEachOverlappingCallerHasAnswer` and `RepeatTest.returnsNoRecordOfUnidentifiedRequestAfterExpiryOfForgottenCommit`.
In Python, `test_remembers_commit_until_each_overlapping_caller_has_answer` and `test_returns_no_result_of_later_request_to_repeat_of_forgotten_commit`.
`remembersCommitAfterAnswerToSequentialCallerOfSameClient` and `remembersAcknowledgedCommitOfOverlappingCaller` are expected to fail.
