# java-null-priority-closes-client

**Found by** an independent tester (a model) of the Java client.

**Symptom.** One call with `withPriority(null)` closed the client for all threads.

**Cause.** Nothing checked the value until the request was encoded, in a timer of the event loop, where an exception ends the client.

**Fix.** `TransactionOptions` rejects null. Every other field of a request is dereferenced on the caller's thread before it is sent.

**Test.** `TransactionRunnerTest.rejectsNullOption`.
