# user-deadline-key-hides-quota-and-denial

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a deadline key, Python and TypeScript sent a commit beyond its quota 44 times, and reported a denial as unknown.

**Cause.** The gateway's 504 had no code of its cause, and the clients converted every denial.

**Fix.** A 504 names its `cause`, and the clients do not repeat a request for a quota or for another call's outcome. A denial passes as in Java, unless a copy went unanswered.

**Cost.** None.

**Tests.** `test_sends_request_beyond_quota_once`, and the tests of a refused read in both clients, which now expect the denial.
