# untraced-runtime-faults

**Not reproduced, and so without a test. Found in** the project's own records, each in one or two runs. None breaks a promise: no record shows a lost commit, a wrong answer or a node that
stopped, and a connection may close at any time.

**Resident memory** of all nodes grew by 0.1 of 11.6 GB in 21 steady minutes ([fault runs](../../measurements/fault-runs.md)). It was measured again with native memory tracking, under `onsale` at 2,200 commits/s:

| Node | Resident MiB at minute 3 | At minute 15 |
|---|---|---|
| Gateway | 531 | 536 |
| Layout server and sequencer | 514 | 529 |
| Storage | 518 | 531 |
| Reader, whose records and replay tables grew | 708 | 925 |

On each node the committed heap and the direct buffers stayed constant, and compiled code grew by up to 4 MiB. The first three stayed far below their committed heap of 840 MiB or more. That
fits heap pages that are touched for the first time, and shows no leak in the JVM's native memory. A run of hours was not made.

**An `epoll_ctl` error** closed one connection of a gateway after a restart ([audit](../../measurements/independent-audit.md)). It predates `TlsSocket`. Netty 4.2.21 removes a descriptor from epoll when it has no
events left, and then fails to modify it. A connection that waits in `TlsAcceptor` without reading, and whose client leaves, seemed to get there. That guess failed: 16,000 connections to a paused gateway that
closed, half-closed or reset caused no such error. Those that reset each log a warning of Netty's, because they have no handler yet.

**The sockets' counters** showed a twentieth of the round trips in two runs ([gateway cost](../../measurements/gateway-cost.md)). Clients replace a connection whenever a gateway's weight falls, which would explain it. Those runs were not repeated.
