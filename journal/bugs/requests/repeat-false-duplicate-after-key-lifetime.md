# repeat-false-duplicate-after-key-lifetime

**Found by** an independent tester (a model) of the clients.

**Symptom.** A commit with a key got a 504 and applied. Five lifetimes later, a new request reused the name during a short outage. It was answered as a duplicate with the old stored result, and wrote nothing.

**Cause.** The client remembers unknown commits for their repeats. It tested their age only where the key was absent, not where the key or the outcome could not be read, and a failed lookup renewed the age.

**Fix.** The age is tested once, first. A commit that was last reported over a lifetime ago is only cancelled, in Java and in Python.

Within the lifetime, a call whose key was deleted on purpose and could not be read was still answered from memory. The client cannot tell it from a repeat, so it now says so,
with `OutcomeUnknownException`, and remembers the commit for the next repeat.

**Cost.** A true repeat whose key cannot be read needs another repeat, or `resolveOutcome`.

**Tests.** `RepeatTest.reportsNoEarlierCommitToCallThatFollowsAfterLifetime`; in Python, `test_commits_new_request_with_expired_key_although_lookup_fails`.
`RepeatTest.reportsNoDuplicateIfKeyMayHaveBeenDeleted` shows the second part. Two older tests expected that duplicate, and now expect the exception.
The simulator accepts a duplicate from memory only once the key can have expired.
