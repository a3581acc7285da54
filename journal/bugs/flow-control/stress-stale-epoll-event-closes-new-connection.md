# stress-stale-epoll-event-closes-new-connection

**Found by** an independent tester (a model), on real processes.

**Symptom.** A TLS gateway was at its connection limit with unfinished handshakes. During a pause, 200 clients connected and the old connections were closed. It then closed 198 or 199 of the new connections, each with a stack trace of `epoll_ctl`.

**Cause.** `ConnectionListener.evictPeer` closes a descriptor inside the accept loop, and the next `accept` reuses its number. The current batch of `epoll_wait` still has the old socket's hang-up, which Netty delivers to the new channel.
This explains one of the [untraced-runtime-faults](../tests/untraced-runtime-faults.md).

**Fix.** Every listener registers accepted channels in a task after the batch. That covers any descriptor that is closed during a batch, and not only evicted ones.

This alone made the reproduction worse: all 200 were refused. The hang-ups now came first, and removed the old handshakes, but their peers still counted toward the limit until a later task. A peer now stops counting when its channel closes.

**Cost.** One task per accepted connection.

**Tests.** `StaleEventTest` has a case that fails without each of the two changes.
