# client-async-deadline-ignored

**Found by** an independent tester (a model) of the clients.

**Symptom.** An asynchronous transaction whose function waited for a stage that never completed outlived its deadline and `close()`. So did a table scan with such a handler.

**Cause.** Only requests had deadlines, and closing failed only requests.

**Fix.** The wait for a caller's stage is a `StageWait` in a second table of the dispatcher. It fails at the deadline or on closing, and the attempt can then never commit.
A blocking call has none: its thread runs the function, so it could not return sooner, and a slow page handler must keep working.

**Cost.** One table entry per asynchronous attempt. An asynchronous page handler must finish within the timeout.

**Test.** `UnfinishedStageTest`.
