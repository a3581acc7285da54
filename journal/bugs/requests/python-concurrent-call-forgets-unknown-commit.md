# python-concurrent-call-forgets-unknown-commit

**Found by** an independent tester (a model) of the clients.

**Symptom.** A key's lifetime was shorter than the timeout. During an outage, another thread made a call with another key, and the next repeat committed the payment twice.

**Cause.** That call discarded every unknown commit whose last report was a lifetime old, also one that a running repeat was resolving.

**Fix.** A repeat counts as a report until its deadline, and stores its commits again if it reports them as unknown, in Python and in Java.

**Cost.** None.

**Test.** `test_remembers_unknown_commit_during_repeat_beside_other_call` in `python/tests/test_client.py`.
