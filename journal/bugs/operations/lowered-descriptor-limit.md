# A node refused all connections after its descriptor limit had been lowered

**Symptom.** A storage node reset every connection until its process was restarted, long after `prlimit` had restored the limit.

**Wrong guess.** Netty stops accepting after `EMFILE`. It does, but only for a second: all four roles recovered from a limit of 10.

**Cause.** The scrubber could not open a file, which ended the incarnation. The next one computed its connection limit from the lowered descriptor limit,
minus the HTTP connections that the process had computed from the original one. The result was negative, and lasted as long as the incarnation.

**Fix.** The process reads the limit once. While the real limit is lower, `accept` fails and is retried.

**Test.** `NodeResourcesTest.acceptsConnectionsAfterRestartOfIncarnationWithFewDescriptors`.
