# http-pause-test-needs-recent-position

**Found by** a run of the system tests at a load average of 170.

**Symptom.** `HttpFaultTest.resolvesUnknownOutcomeAfterStoragePause` got 503 `not_applied` instead of 504.

**Cause.** The test was wrong. A commit needs an origin position that is under 1 s old, and otherwise reads one first. If over 1 s passed between the test's read and its commit, that read waited for the paused storage node, so the commit was never sent, and 503 was true. A sleep of 1.1 s reproduces it.

**Fix.** After a 503, the test checks that the commit has had no effect, and pauses the node again. It still passes only with a 504 that it resolves, and its timeouts are the same.
