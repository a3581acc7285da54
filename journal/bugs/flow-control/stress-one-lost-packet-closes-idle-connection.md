# stress-one-lost-packet-closes-idle-connection

Found by an independent tester (a model). It also made `IoThreadsTest.resumesAfterTheHostWasBlocked` fail on busy machines.

**How it showed.** Eight losses of 0.2 s reset up to 119 of 500 idle connections. A host that was blocked for 2.6 s lost 51 of 120 connections.

**Cause.** `TCP_USER_TIMEOUT` was 2 s, for data that stays unacknowledged. Linux also applies it to keepalive probes, from the last received packet on, and to a full receive window.

**Fix.** `AcknowledgementMonitor` reads `TCP_INFO` a second after a write. It resets the connection if the kernel is retransmitting and no acknowledgement has arrived for 2 s. A receiver with a full window still acknowledges.
The kernel's timeout is now 13 s, which allows three keepalive probes, and still ends orphaned sockets and receivers that read nothing.

**Options.** `TCP_RTO_MAX_MS` would bound the retransmission interval directly, but needs Linux 6.15. Without keepalives, a dead idle client would keep its descriptor forever.

**Tests.** `IoThreadsTest.resumesAfterTheHostWasBlocked` now also blocks the host for 4 s, and `PacketLossTest` drops a socket's packets with a filter.

**Cost.** One system call per second for each connection that writes. A dead idle peer is noticed after 13 s instead of 11.
