# The transport and the node's runtime

All figures are single runs on loopback, on a shared 32-core machine whose load average was 9 to 30. They show orders of
magnitude, not differences of ten percent.

## Problem

A gateway handles several messages per transaction, so one thread must carry more than a million a second. A system call
per message cannot: one echo at a time cost 50 us of the server thread's CPU here.

## One write per connection and loop iteration

A message is encoded straight into its connection's pooled buffer. The environment is flushed, and each such buffer
written, in a task that Netty runs at the end of the iteration. Frames are decoded in the read buffer, and only one that
spans two reads is copied. An idle connection holds no buffer: the pool stayed at 8 MiB with 19,000 connections.

Reasoned, not built: flushing from an ordinary task would run before the iteration's timers, and callers that keep
submitting tasks would get a write each. Netty's frame decoder and encoder would add a slice, a buffer and two pipeline
hops per message.

One server thread echoed `Write` messages, so an echo is one decode and one encode:

| Connections x messages in flight | Payload | Echoes/s | Server CPU per echo |
|---|---|---|---|
| 16 x 256 | 100 B | 5,380,000 (3,960,000 in a second run) | 0.18 us (0.22) |
| 16 x 16 | 100 B | 974,000 | 0.95 us |
| 9,000 x 1 | 100 B | 54,700 | 18 us |
| 1 x 1 | 100 B | 6,900 | 50 us |
| 4 x 16 | 30 KB | 35,400 (1.06 GB/s each way) | 27 us |

The cost fits about 15 us per read-and-write pair of system calls plus 0.15 us per message. With a connection per client
nothing amortizes, and the kernel sets the limit. io_uring has not been tried.

## A saturated listener starved new connections

The 9,000-connection row at first never finished connecting. With 19,000 clients that offered more than the server could
echo, the number served crept up by 5 to 10 a second, and handshakes timed out. Without saturation all connected.

The first guess was Netty's limit of 16 accepts per iteration. Raising `maxMessagesPerRead` to 1,024 changed nothing.
`ss` then showed 530 server-side sockets whose preamble was unread, and the server's descriptor count rose by about one
per iteration: the epoll listener accepts a single connection, whatever the limit. `AcceptPolicy` accepts up to 256.

| 19,000 clients, saturated server | Served after 11 s | Handshake timeouts |
|---|---|---|
| Netty's default | 18,580 | 270 |
| `maxMessagesPerRead` = 1,024 (two runs) | 18,334 and 18,490 | 0 and 84 |
| `AcceptPolicy` | 19,000 | 0 |

20,000 connections could not be tested, because the machine allows 20,000 descriptors per process. Reaching that limit
by accident made `accept` fail. It would fail a node's files and outbound connections too, so a node now reserves some.

## Recovery after a silent partition

TCP doubles its retransmission interval, so a connection can stay silent after a partition for as long as the partition
lasted (reasoned; not measured without the option). With `TCP_USER_TIMEOUT` at 2 s and a new connection attempt every
second, the first reply came 300, 219 and 536 ms after outages of 1.5, 7.2 and 14.6 s. The outage was the loopback
interface of a private network namespace going down, which only approximates a network that drops packets. The price:
a receiver that keeps its window closed for 2 s is disconnected. NIO has no such option.

## Garbage collector

The default local cluster ran 1,000 clients for 14 s from a cold start, each transaction reading and writing two of
2 million keys. Pauses are the collector's safepoints on all ten nodes, including the time to reach them.

| Collector | Pauses | p50 | p99 | Maximum | Commits/s in the last 10 s |
|---|---|---|---|---|---|
| ZGC | 150 | 0.17 ms | 0.9 ms | 17 ms | 101,000 to 132,000 |
| Parallel | 92 | 6.3 ms | 42 ms | 45 ms | 116,000 to 135,000 |

The load came from one client thread and did not look for the cluster's limit, so this does not measure what ZGC's
barriers cost. The 16 x 256 echo took 0.213 us with Parallel and 0.217 us with ZGC. Nodes first used ZGC, because a pause of
the sequencer or a gateway delays the release of every later position. Parallel had only the one or two threads that a
local node gets, and G1 was not tried then; it has since replaced ZGC (`garbage-collection.md`).

## A bound for all connections together

A review by a model found that only single connections were bounded: 24 MiB for a partial frame and 64 MiB of unsent output. By
arithmetic, 64 clients that stop reading fill the 4 GiB of direct memory, and the next allocation then fails in whichever
role sends. This was not reproduced at full size; the tests use limits of 1 and 16 MiB.

The options were compared by reasoning, not by measurement:

- Stop reading at the limit. Partial frames then never complete, and heartbeats stop with them.
- Close the connection that crosses the limit. That is usually a busy, healthy one.
- Close the connections that hold the most. Every sender already survives a lost connection. This was chosen.

Exact accounting would need a listener on every write and a subtraction on every path that closes a channel.
`InboundPeers` only adds: its counter is an upper bound, and when that passes 1 GiB it measures all connections, closes
the largest until 768 MiB remain, and restarts from the measured total. That costs one addition per write, and at most
one pass over the connections per 256 MiB of traffic.
