# A forked Python worker blocked forever in its first call

**Reports.** http-python-fork-deadlock. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** About 3% of the workers that were forked from a process with busy threads never returned from their first read.

**Cause.** A thread held the lock of the idle connections during the fork, so the child inherited a lock that nobody would
release.

**Fix.** The idle connections are a `deque`, whose `pop` and `append` are atomic, and the client has no lock.

**Cost.** None.

**Tests.** `test_works_in_process_that_was_forked_while_a_thread_took_a_connection` in `python/tests/test_gateways.py`.
