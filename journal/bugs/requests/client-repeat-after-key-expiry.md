# client-repeat-after-key-expiry, python-repeat-after-key-expiry, client-repeat-not-applied-after-commit

**Found by** an independent tester (a model) of the fixes for late commits.

**Symptom.** A repeat resolved the first commit of its idempotency key and learned that it had applied. It then committed again if the outage had outlasted the key's lifetime.
In Java it also threw `NotAppliedException` if its next read failed.

**Cause.** The lookup served only to cancel. I discarded its answer, because the key's record would show the same.

**Fix.** If an earlier commit has applied or is forgotten, the repeat reads the key before it runs its function.

| The key is | Committed | Forgotten |
|---|---|---|
| Present | Duplicate | Duplicate |
| Absent within its lifetime, so never written or deleted on purpose | Runs | Runs |
| Absent after its lifetime, or unreadable | Duplicate, with the remembered result | Unknown |

A call that follows the last unknown outcome by more than a lifetime is a new request. Always answering from memory would have made a deleted or expired key unusable.

My first version returned such a duplicate without starting the function, against the manual; a check of recorded histories noticed it. In Java it starts once, and its reads fail.

**Cost.** One more read in such a repeat. The client keeps the stored result of an unknown commit.

**Tests.** In `RepeatTest`, `neverDeniesOrRepeatsCommitThatMayHaveApplied` and the one after it; in Python, `test_commits_once_if_outage_outlasts_lifetime_of_key`.
