# The gateway's socket thread, and its packets

## Problem

On [126 cores](../measurements/separate-machines-0.4.0.md), each hop through a gateway took 11 to 17 ms, against 2 to 4 elsewhere. A gateway has 3 cores, 2,500 TLS connections and about 33,000 round trips a second.

The loop was 77% busy on average, which looked like slack. But it also waited 14% of the time for a CPU, and the host stole more. Its counters showed the result: it started only 26 to 100 barrier rounds a second, of the 250 that its slots allow.
An iteration read hundreds of clients and wrote hundreds of replies, and a reply of a reader or the sequencer waited for all of that. 66% of the loop was system calls and TLS, and 28% the role.

## Method

Locally, clusters of one gateway ran side by side with 2,500 TLS connections, 10,000 commits/s and slots of 4 ms. The machine's load average was 25 to 55 on 32 cores, so only figures of one row compare.
They are user + system microseconds per commit, which is 2.0 round trips. On loopback a sender also pays for the receiver's TCP input.

## One socket thread from 3 cores on

Socket threads existed, but only [from 4 cores on](frames-and-socket-threads.md), because an earlier run had shown no gain. The readers were the limit then.

| Locally | Loop | Socket thread |
|---|---|---|
| No thread | 35.9 + 32.8 | |
| One thread | 25.4 + 5.9 | 19.3 + 31.7 |

One run on 126 cores then gave the gateways different thread counts. The table omits two gateways that lost over a core to the host.

| Threads | Gateways | Mean read and commit at the gateway, ms | Loop: running + waiting for a CPU, % | Each socket thread | Process, % of a core |
|--:|--:|---|---|---|---|
| 0 | 5 | 12 to 21; 22 to 38 | 65 to 80 + 14 to 19 | | 69 to 83 |
| **1** | 13 | 10 to 18; 19 to 27 | 29 to 37 + 15 to 27 | 46 to 57 + 17 to 34 | 77 to 98 |
| 2 | 4 | 10 to 18; 19 to 30 | 29 to 39 + 23 to 41 | 24 to 34 + 21 to 38 | 80 to 110 |

Those latencies omit the wait for the thread. The run committed 242,227/s at a cold p50 of 40 ms, after 187 ms on other, noisier hosts, so that gain is not the thread's alone.
On a fast and undisturbed machine, the single loop is as good. The thread is the margin for the others, and costs about a tenth more CPU.

### The thread hid its queue

A gateway's weight follows the latency of its own probe, and its overload detector counts admitted requests. Neither passes through the socket thread, so a gateway whose thread was starved looked healthy.
The loop now times a task through the thread's queue, and adds twice that to both. With one of three gateways' threads pinned beside a busy loop, that gateway had 108 open files after 10 s, of 652 before. Without the change it had 514.

## The cost of the handoff

| Change | Before; after | Result |
|---|---|---|
| A small message changes threads in a new array, and input is accounted in units of 64 KiB. Before, each took a pooled buffer, a semaphore and two atomic counters. | 22.8 + 7.0, 18.5 + 29.4; 21.8 + 7.3, 17.9 + 28.9 | Kept, for 2% |
| Tasks are published every 128, not only after an iteration | Not measured: local batches are smaller | Kept |
| The thread reads at most once per millisecond, and wakes only for output | A third of the wake-ups, the same CPU time, and 0.5 ms more | Dropped |
| The loop's pacer off, or at 1 ms | Within 2% | Unchanged |
| Load the sockets, engines, peers and sessions of 32 tasks first, so that the misses overlap | 24.0 + 4.6, 18.7 + 31.1; 23.1 + 4.8, 17.0 + 32.3 | Dropped: 2% in one run |
| Encrypt 64 replies, and then send them all | 18.7 + 31.1; 18.6 + 30.5 | Dropped |
| Huge pages for `malloc`, which holds BoringSSL's state | Thread 17.4 + 30.2; 14.7 + 31.2 | Not adopted: it needs an environment variable, and the launcher does not know the roles |

I had blamed the handoff's 20% on wake-ups, and then on shared counters. Neither was much of it. The rest is spread over the whole profile, as it would be if each thread started with colder caches.

## Pure acknowledgements are mostly an effect

In the congested run, a gateway sent 55,000 packets a second for 33,000 writes. Linux acknowledges a request that has no reply after 40 ms, and no socket option extends that. It then also acknowledges the next request at once.
So a slow gateway doubles its own packets. Gateways now restore delayed acknowledgements after a slow reply, as clients did after a pause.

| Pure acknowledgements per round trip | From the gateway | From the client |
|---|--:|--:|
| Replies within 10 ms | 0.02 | 0.36 |
| Slots of 60 ms, before | 0.75 | 0.48 |
| Slots of 60 ms, now | 0.53 | 0.49 |

The client's acknowledge the last reply of a visit, which no request follows.

## Barriers were sent twice

A round that had no result after 10 ms was repeated, with all its key hashes. That is longer than a round on one host, and shorter than most on separate machines.
The copy also belonged to the newest round. If that overtook the others, they lost their write bounds, and all their reads ran again.

The copy now waits for the sequencer's usual latency. After 10 ms without a quorum, every open round asks the remaining replicas for itself. These figures are from the simulator, with one seed each and transactions that read one key after a barrier and write it.

| Before; after | Requests to the sequencer | Packets to it | Packets to storage | Repeated reads | p90, ms |
|---|---|---|---|---|---|
| 24 gateways, hops of 2 to 6 ms | 7,218; 5,846 | 12,921; 11,530 | 30,871; 26,866 | | 57.9; 57.9 |
| 24 gateways, hops of 4 to 12 ms | 7,044; 4,741 | 13,557; 11,252 | 33,163; 29,459 | 3.3%; 1.7% | 112.7; 111.9 |
| 12 gateways, 2 to 6 ms, 20 pauses of random nodes a second | 5,151; 4,336 | 10,467; 9,687 | 26,156; 23,935 | 4.9%; 1.9% | 98.9; 81.7 |

Counts are per second, and the repeated reads include the gateways' probes. Eight open rounds instead of four gained 1% of the p99 on the slower network, for 9% more packets from gateways, and were dropped.

The way to the sequencer had taken 30 ms in the congested run. That was [a bug](../bugs/flow-control/long-round-trip-counts-as-slow-link.md).

## Leaving a slow gateway costs the client seconds

In that run, a gateway that lost 1.6 of its 3 cores gave its clients a p99 of up to 3.6 s for 8 s. I first blamed a slow reaction of its weight, but its packet counts had fallen within 2 s.
The generator was the cause. Its two threads opened 2,500 TLS connections at once, at 1.1 ms each, and committed a fifth of their load for 4 s. A race that is late opens further connections, which presumably added to that.
A sixth of a handshake is the post-quantum key exchange, which stays.

On a quiet host, 2,500 connections of two threads preferred one of eight gateways, which then ran for a quarter of the time. Cells are three alternating runs. "Refused" means that over 1% of that second's transactions were.

| Migrations of one thread | Cold p99 of the worst second, ms | Fewest commits in a second, of 12,000 to 15,000 |
|---|---|---|
| *First series:* unlimited | 864, 325, 327 | 6,000; 11,000; 10,000 |
| 250 a second (`7501286d`) | Refused, refused, 183 | 7,000; 7,000; 10,000 |
| *Second series, with a shorter warm-up:* unlimited | Refused, 630, refused | 2,000; 10,000; 1,000 |
| **32 at a time** | Refused, 103, refused | 4,000; 13,000; 4,000 |
| *The same, with busy loops on the client's CPUs:* unlimited | 794, 4,259, 1,499 | 6,000; 1,000; 5,000 |
| **32 at a time** | Refused, 757, 272 | 3,000; 6,000; 8,000 |

A fixed rate was wrong: with CPU to spare, it only keeps clients at the overloaded gateway. A bound on concurrent handshakes uses whatever time the requests leave.
It gave the better p99 of the whole run in four pairs of six, and no run stayed near 1,000 commits a second. But three of its runs had refusals, against two. **The gain is likely, not shown.** A gateway that is down or stopping is still left at once.

## The third run on 126 cores

With all these changes and a higher load, 130 s committed 254,001/s at a cold p50 of 55 ms and a p99 of 700 ms, with 1,894 refusals a second. The hosts were others again, so it does not compare with the second run.
No transfer was awaited. In 8 of 3,120 seconds a generator committed under 4,000, against 6 of 2,160 before, so the bound on handshakes did not visibly help there.

The mean wait for the socket thread, in both directions together, was under 6 ms at 7 gateways and over 15 ms at 12. I had guessed that niceness 15 lets the tunnel preempt that thread at every send. Niceness 0, for the thread or the process, made no difference.

## What stands in the way

- **A round trip costs the socket thread 14 us:** 8.5 in system calls and 4.2 in TLS, where the arithmetic is under 0.5. Both are cache misses, one after the other, on state that belongs to the kernel or is private to BoringSSL.
  `io_uring` [gained nothing](socket-io.md), these kernels have no TLS, and a record layer of our own would not be a well-kept library.
- **The network costs more than the gateway.** The tunnel takes 100% of a core for 92,000 packets a second, and the process 84%.
- **The round trips are the workload's.** A visit needs a read and its commits. Only conflicts and the acknowledgements above add to them.
- **The socket thread is now the queue.** It runs for half of the time and waits for a CPU for another 30%, so it has little slack. A second thread did not help on 3 cores.
- **The p99 is that of the starved machines.** In the second run, the median second of a generator had 99 ms, and the whole run 354.
- **On one host, the profiles are flat.** With shared connections, a gateway takes 5.9 + 2.1 us per commit and the generator 9.0 + 1.1. No method of the gateway has 3% apart from the system calls. Forwarding a read's keys as bytes would save about 0.3 us of a commit's 44, and was not built.
