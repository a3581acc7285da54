# stress-stale-epoll-event-closes-new-connection

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** A TLS gateway was at its connection limit with unfinished handshakes. During a pause, 200 clients connected and the old connections were closed. It then closed 198 or 199 of the new connections, each with a stack trace of `epoll_ctl`.

**Cause.** `ConnectionListener.evictPeer` closes a descriptor inside the accept loop, and the next `accept` reuses its number. The current batch of `epoll_wait` still has the old socket's hang-up, which Netty delivers to the new channel.
This explains one of the [untraced-runtime-faults](../tests/untraced-runtime-faults.md).

**Test.** None: it depends on the kernel's order of events and on the reuse of descriptor numbers, which other threads of a test's JVM disturb.
