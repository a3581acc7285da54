# The cost of a round trip on an event loop

## Problem

Gateways are 60% of the server cores. On a machine of its own, a gateway with 1,700 TLS connections and 22,000 round
trips a second kept its loop 75% busy: 33 us per round trip, 13 in the kernel and 20 in user space. Every message is on
another connection, whose objects have left the cache, so the cost follows the number of objects touched. In the profile,
about a fifth of the loop was Netty's pipeline, write queues and buffer pool. 40% of the inbound packets were pure
acknowledgements. The target was 22 us.

The sequencer's loop was 81% busy, half of it with sockets and TLS, and the readers' 75 to 85%, a quarter of it.

## Method

Clusters of one gateway ran side by side, each in its own network namespace and with only the transport's jar replaced:
`onsale` with 2,000 TLS connections and 10,600 round trips a second, beside a process that copied 256 MiB in a loop. The
figures are the user + system CPU time of the gateway's loop per round trip, in microseconds, over 13 s. The machine was
shared, at a load average of 50 to 70 on 32 cores, so only figures of one row compare. On loopback a sender also pays for
the receiver's TCP input, which doubles the system time. Every audit passed.

| Round | Pipeline | `TlsSocket` | Also delayed acknowledgements |
|---|---|---|---|
| 1 | 26.4 + 18.5 | 20.0 + 21.1 | lost |
| 2 | 30.6 + 25.8 | 23.2 + 27.7 | 23.7 + 26.1 |
| 3 | lost | 21.5 + 24.4 | 21.1 + 23.2 |
| 4 | 29.7 + 22.8 | 22.5 + 23.8 | 22.0 + 23.0 |

In the two lost runs, the sockets' counters showed a twentieth of the round trips although the commits went on. Replaced
connections would explain that; it was not diagnosed.

Both changes together save 12 to 14%, which would be about 28.5 us of 33. **The target is missed.** Of what remains on
loopback, half is the kernel's, 14% is inside BoringSSL, and about 20% is the gateway's own work, spread over dozens of
methods of at most 2% each.

## Bypassing the pipeline

After both handshakes, `TlsSocket` deregisters the channel, registers its descriptor with the same epoll loop, and calls
the socket and BoringSSL's engine directly, on three buffers that the loop shares. Frames are encoded into buffers from a
stack. Netty's pool keeps its free buffers in a queue, and so always returns the coldest one.

It saves 24% of the gateway's user time in each round, and 16 to 22% of the client's. The system time rose by 1 to 2.6 us,
for no known reason. With 2 shared connections and 35,000 commits/s, the gateway took 16.4 and 14.9 us per commit against
17.7 and 16.4, so large batches are no slower.

- Replacing only `SslHandler` would have served NIO too. By the profile it would have left a quarter of the gain: the
  receive buffer, the allocator's handles and the handler contexts. It was not built.
- Plaintext, NIO and the JDK's TLS keep the pipeline, which the handshakes need anyway.
- The first version lost TLS alerts. It called `wrap` until the engine was empty, and the call after an alert throws
  before the alert has been sent. A test with a damaged record found that.

## Delaying the client's acknowledgements

A client is idle for longer than 40 ms between transactions, so the timer for the last reply's acknowledgement expires,
and Linux stops delaying them on that socket. It then acknowledges the next read's reply in a packet of its own, just
before the commit. The client now clears `TCP_QUICKACK` before the first write after 40 ms.

Pure acknowledgements fell from 0.65 to 0.42 per round trip, and the gateway's system time by 0.8 to 1.6 us. The client's
own CPU time did not fall. The rest acknowledge the last reply of a transaction, which no request follows.

## A second thread for readers and the sequencer

An experiment with Netty's own handoff between executors took the sequencer's loop from 81% to 40%, plus 35% on the
second thread, and the readers' to 60%, on separate machines. It cost about 0.3 ms per hop, and gained nothing on gateways
of 3 cores. Its queue had no bound.

`OffloadedSocket` instead runs a `TlsSocket` on the second thread, and passes plaintext both ways.

- A socket is no longer read while 1 MiB of its input waits for the role, so TCP still slows the sender.
- Only connections between nodes move. With clients, that bound would be multiplied by tens of thousands.
- `TaskHandoff` runs one batch per loop iteration. Netty runs its task queue until it is empty, for up to a second, so a
  steady producer would have starved timers and flushes (read in its source, not observed).
- Handshakes stay on the role's loop, so certificates and limits need no locks.

In one local run, a reader's loop was 31% busy and its second thread 20%.

## Not adopted

| Option | Result |
|---|---|
| Huge pages for BoringSSL's state (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=33554432`) | One run: the library's share of the loop fell from 13.6% to 10.7%, and the total from 50.9 to 49.5 us, for 47 MB of memory. The padding also changes when `malloc` returns memory, which readers rely on and which was not tested |
| No `LoopPacer` | One run: 52.2 against 50.9 us, within the noise, as on separate machines. It stays for its gain on a [saturated single host](../decisions/socket-io.md#lingering-again-at-twice-the-load) |
| ChaCha20, whose key is one cache line where AES-GCM's tables are about eight | Not measured |
