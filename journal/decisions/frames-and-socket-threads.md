# Shared frames and socket threads

## Problem

With few connections, a gateway took 5.8 us of user time and 1.4 us of system time per commit, at about 2.6 round trips. Its profile was flat: the codec 20%, checksums 5%, `send` 13%, and nothing else above 4%.
With 2,000 TLS connections and 7,500 commits/s it took 30 and 21 us, of which the sockets and BoringSSL were about 60%. All of that ran on one thread, so a larger machine did not make a gateway faster.

The machine was shared, at load averages of 50 to 150 on 32 cores. Equal builds differed by 20 to 40% in consecutive runs, so shares of one profile and clusters that ran side by side are the only evidence.

## Changes

| Change | Gain by itself |
|---|---|
| The messages of one write share a frame, up to 4 KiB | 12 bytes per message. The checksum fell from 4.3% to 1.9% of a gateway's profile; clients and readers use the same code. |
| Connections without TLS also leave Netty's pipeline | Not measured alone. It was a quarter of the user time with many TLS connections, and it lets socket threads serve both kinds. |
| An output buffer is sized by several recent writes | Growing it was 2.3% of the profile, because barriers and entries alternate on a link to a storage node. Not measured afterwards. |
| Socket threads for a gateway's clients | Side by side, one run, 2,000 TLS connections, two threads: the gateway's loop took 24.9 instead of 43.5 us per commit. The threads took 30.9, so the sum rose by 28%. |

A message may start only within the first 4 KiB of its frame. Otherwise one frame of 24 MiB could hold millions of requests, which the loop would handle without a pause.

Socket threads raise the ceiling of one gateway, not its efficiency. So they serve only gateways on several hosts with at least 4 CPUs, and only from the 64th connection on: shared connections have few system calls, and a handoff would only delay them.

- The earlier I/O thread was limited to nodes, because each socket may have 1 MiB waiting for the loop. A thread now also has a budget of 32 MiB for all its sockets, and blocks when that is used. The loop never waits for a thread, so this cannot deadlock.
- Tasks are handed over once per batch. Otherwise an idle thread is woken for each of a flush's thousands of writes.
- Decoding and handshakes stay on the loop, so limits and certificates need no locks.

## Not adopted

| Option | Result |
|---|---|
| A young generation of 24 MB, so that allocations hit the cache | Side by side, the gateway took 6.8 instead of 5.9 us. I had taken the profile's many small peaks after allocations for cache misses. |
| One socket thread for all connections of a gateway on one host | `baseline` with 4,096 clients, beside a second cluster: 108, 105 and 104 thousand commits/s against 106, 117 and 103. The loop fell from 16.3 to 12.0 us per commit, but the thread took 9.4. The gateways were not the limit in those runs, so a gain of the ceiling is not excluded. |
| 256 instead of 64 messages per written connection before a batch ends | The same set-up: 97, 119 and 95 thousand. Inconclusive. |
| A longer allocation prefetch, and no accessibility check in Netty's buffers | 9.7 against 9.9 us, side by side: noise |
| Request state in arrays indexed by slot | Not built. The maps of calls and commits are about 4% of the profile, and the objects of a read are adjacent in memory anyway. One object per read replaced its chain of callbacks instead. A commit still allocates 3.9 KB in a gateway, over a third of it the bytes of its messages and entries. |
| A codec on byte arrays instead of Netty's buffers | Not built. The bounds checks are about 1% of the profile. |
