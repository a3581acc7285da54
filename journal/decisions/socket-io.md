# Socket I/O and batch policies

## Problem

In the first profile of the whole system, `send` took 26-36% of a gateway's CPU time, and about half of that was in
waking the receiver. A storage node used 45-60% of a core for some 4,000 messages a second. On these virtual machines a
system call that wakes a thread costs 20-30 us.

All figures are `onsale` with a clean audit. The same code varied by 2x between runs on every machine, so a difference
below about 20% in consecutive runs shows nothing. Running two clusters side by side worked better.

## epoll or io_uring

Commit `96ffcb0` adds Netty's io_uring transport with its default options, for servers and load generator; `3535920`
removes it. Two clusters side by side on a busy 32-core machine, open loop, scale 0.02, four runs of 6 s. Server CPU per
commit, in microseconds:

| Load | epoll | io_uring |
|---|---|---|
| 60,000 visits/s, 4 connections | 99, 83, 89, 89 | 115, 91, 90, 88 |
| 12,000 visits/s, 4,000 connections | 304, 580, 561, 627 | 288, 577, 580, 650 |

No gain, and with 4 connections the median latency was 0.2-1.7 ms higher. The cost is in TCP and in waking threads, not
in entering the kernel. Buffer rings and zero-copy sends were not tried. epoll stays.

The second row also shows the price of low latency at low load: nearly every commit is an entry of its own, with about
18 messages. It falls as the load grows.

## Pacing

| Policy | Result |
|---|---|
| At least 500 us between batches, and between barrier rounds | The baseline. A lone client also waits between its commits. |
| Up to 1 ms, in proportion to the size of the last batch | Kept. A lone client never waits. Its gain at peak was not measured by itself. |
| Up to 2 ms | 85k, 66k, 60k commits/s against 81k, 97k, 61k on three 8-core machines. No gain. |
| Sleep up to 500 us after a busy loop iteration instead of waiting in epoll, so that senders wake nobody | 81k, 74k, 61k against 81k, 97k, 61k. No gain: a saturated loop already woke only 500-1,600 times a second. |

## Splitting batches

In a closed loop no thread was above 70% busy, and yet the median latency was 9-16 ms. An event loop read everything
that had arrived before it sent anything, so batches merged at each hop and never split. Now a batch ends after 64
messages per connection that it writes. Commits/s on 14 CPUs, alternating, with a second cluster on the same machine:

| Cluster | Before | After |
|---|---|---|
| 1 shard, 2 gateways | 110k, 53k, 141k | 125k, 94k, 128k |
| 2 shards, 3 gateways | 117k, 82k, 185k | 142k, 139k, 159k |

The medians are higher, but inside the old range, and on 8 cores there was no difference. It is kept because it bounds
how long a reply waits behind others, not because a gain is proven.

## Keeping CPUs awake, and pinning

- An idle-priority spinner on each CPU was meant to avoid the slow wake-up of a halted virtual CPU. It lowered
  throughput by 25-45% on 8-core machines. Scheduler autogroups gave the spinners the same weight as the servers, but
  lowering their group's priority did not help either. No benchmark uses spinners.
- Pinning each event loop to a CPU left the user time per commit unchanged: 6-7 us in a gateway and 8.4 us in the two
  readers together.
- With the log on tmpfs, throughput was 82k against 80k commits/s, so the disk was not the limit.

## Lingering

With 256 connections in an open loop, most writes carried one message, and a gateway spent 55% of its time in `send` and
`recv`. Commit `fc04532` lets a busy client connection collect messages for 1 ms; `e4064cb` removes it. At 140,000
visits/s on 14 CPUs, alternating, the server CPU per commit was 78, 68 and 67 us without it and 66, 64 and 64 us with it.
The median latency was 15, 16 and 13 ms against 23, 12 and 17 ms. That is too little for a second flush policy: a
saturated loop batches by itself.

## Lingering again, at twice the load

The rejection above was wrong for higher loads. At 285,000 commits/s on 256 connections, `send` and `recv` were 55% of a
gateway's time and 33% of the generator's. Dividing system time by the new counter `transport_socket_writes` gave 16 to
18 us per write and its read, because every one moves a socket's state between cores. A saturated loop does batch by
itself, but only by making every hop slow.

`ClientFlusher` writes the connections between clients and gateways in rounds, and links between nodes as before. A round
delays the next by 50 us for each write that sharing saved, up to 2 ms. So one connection never waits, and neither do
60,000 connections with one message each, where waiting would save nothing. `LoopPacer` ([scale-out.md](../measurements/scale-out.md))
was built at the same time for another reason, so each was measured with and without the other.

Quiet 32-core machine with touched memory, 4 shards, 8 gateways, 256 connections, scale 0.2, 420,000 visits/s, which is
about 267,000 commits/s. One run of 8 s each; CPU is user + system microseconds per commit.

| | Writes/s of a gateway | Gateways | Generator | Cold p99 at 200,000 commits/s |
|---|---|---|---|---|
| `LoopPacer` | 30,700 | 10.4 + 13.0 | 12.9 + 8.9 | 20 ms |
| `ClientFlusher` (this run stalled in its second half) | 25,900 | 13.0 + 13.8 | 15.6 + 7.9 | 16 ms |
| Both (two runs) | 21,400; 19,300 | 10.5 + 9.9; 11.2 + 9.8 | 12.3 + 6.4; 13.9 + 5.9 | 25; 25 ms |
| Both, and readers and storage paced at about 500 us | 22,100 | 10.3 + 9.2 | 12.3 + 6.4 | 25 ms |

`ClientFlusher` saves about 3 us per commit in the gateways and 2.5 us in the generator. With 6 gateways and without
`LoopPacer`, it took the generator's system time from 16.3 to 9.5 us. Pacing the nodes with few peers saved 0.8 us in
storage and readers together, and was dropped.

A peer also asked Netty three times per request how much was unsent, which was 3% of a gateway's time with separate
connections, all in cache misses. It now asks only if the socket did not take its last write. That gain was not measured
by itself.
