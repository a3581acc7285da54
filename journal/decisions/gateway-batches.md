# A gateway's requests in batches, and what limits the baseline

## Problem

In the setup `baseline`, the gateways were the busiest threads, at 84%, with 7.0 us of user time and 3.4 us of system time per commit. The goal was 3.5 and 2. **It is missed:** they now take about 6.1 and 3.0.

One commit of `onsale` costs a gateway 2.75 requests of clients, 2 calls to readers, 10 messages, 2.4 KB of output, 0.16 socket writes and 5 KB of allocations.
A quarter of a call per commit repeats an early read, and another quarter reads the values after a conflict.

## Method

The development machine had a load average of 15 to 100 and no performance counters. Three methods gave usable figures.

- **Side by side.** Each gateway of one cluster runs another build or JVM option, so all see the same load and noise. Equal builds differed by 1 to 3%.
- **Samples by instruction address,** from `perf record -e cpu-clock:u`, disassembled from the running process. They show a cache miss as one load with many samples.
  A profile by method had hidden those: it attributed G1's write barrier to `Tracer.startStage`, for example.
- **Switching within a run.** On a quiet machine, all processes change a parameter every second, in turn, and the seconds of each value are averaged. Whole runs differ by 10% or more.

## Where the time went

| Share of the loop's samples | 2 or 3 shared connections | 2,000 TLS connections |
|---|--:|--:|
| Kernel | 29% | 52% |
| BoringSSL and its Java engine | | 18% |
| Transport and dispatch | 6% | 8% |
| Encoding, decoding and checksums | 17% | 6% |
| Verifying records, hashing keys, building entries | 7% | 2% |
| State of requests: admission, barrier, calls, commits | 31% | 9% |
| Timers, clocks, appends and the rest | 10% | 5% |

The state of requests is few instructions. But 50 addresses held 31% of the user time, nearly all of them the first load of an object that an earlier step had left: about 30 cache misses per commit, one after the other.
With TLS connections, 70% is the kernel and BoringSSL, once per round trip. No change of the role can gain more than a quarter there.

## What was built

| Change | What it removes |
|---|---|
| `SequenceMap`: pages of 64 slots, indexed by request id | The misses of two hash tables, and the fence of G1's barrier for each young value in an old table |
| A read is its own `ReaderCall`, and a `ClientCall` its own callback | Three objects between a reader's reply and the client |
| `CallerBatch`: a round's callers as parallel arrays, with hashes collected on arrival | An object per caller, and a walk over all keys at the start of the round |
| `CommitCopies` indexes commits by id only once a copy arrives | A hash table entry per commit |
| A commit keeps two flags of its record, and shares its outcome handler | Four dependent misses per verdict |
| Messages of one socket read share a reading of each clock | Up to 6 readings per request |
| Output buffers of every size are recycled | Netty's arena, for each write above 2 KiB |

| User time per commit, us | Before | After |
|---|---|---|
| Side by side, all but the last change | 9.06 | 7.76 |
| Side by side, all, in two runs | 9.06, 10.84 | 7.52, 9.22 |
| Side by side, 2,000 TLS connections each | 48.7 | 45.3 |
| Quiet machine, alternating | 7.1, 7.1, 6.9 | 7.0, 6.3, 6.1 |

The first six changes were not measured singly. By the profile, those to reads gain about twice as much as those to commits and clocks together.

## The limit was not the gateway

On the quiet machine the gateways fell to 75%, and **the throughput did not rise:** 196, 217 and 220 thousand commits/s against 233, 214 and 242. With 7,168 clients instead of 4,096 it stayed at 210,000, with 3 of 14 CPUs idle.

The busiest thread had been the wrong evidence. A reader's loop ran for 69% of the time, and spent 27% in `OperationQueue`, where it waits for the whole backlog once that has 2,048 records, or runs it.
That is two entries with their reads, so under load the loop and the store's thread often took turns.

| Switched within a run; 1,000 commits/s | 4,096 clients | 6,144 clients |
|---|--:|--:|
| A backlog of at most 2,048 records | 216 | 228 |
| 131,072 | 224 | 246 |

The bound is now 16,384, which gave 239 against 230 with 5,120 clients, and no wait. Large values count by their size, so it also bounds memory. A read can wait behind 8 ms of writes instead of 1 ms, but only while the store's thread is saturated.
The next limits are close together: the store's thread at 75%, the loop at 73% and 8% in other waits for the store, and the gateways at 78%.

## Packets, and other options

Figures of the first table are from switching within two runs for each client count. The CPU time is that of all processes, with the generator.

| Variant | 1,000 commits/s at 4,096 and 7,168 clients | Gateways' system time, us | All CPU, us |
|---|---|---|---|
| Unchanged | 196, 213 | 3.8, 3.5 | 53.5, 52.3 |
| Batches and barrier rounds aligned, so that they share packets; also in the rows below | 199, 211 | 3.6, 3.5 | 52.9, 52.5 |
| An event batch ends after 1,024 messages per peer, not 64 | 197, 202 | 3.2, 2.8 | 50.8, 51.0 |
| That, and batches, rounds and binds every 2 ms | 188, 198 | 3.1, 2.7 | 51.6, 51.1 |
| That batch size, and loops of gateways and readers paced at 0.5 ms | 186, 202 | 3.0, 2.6 | 51.6, 51.3 |
| Batches, rounds and binds every 0.5 ms | 203, 210 | 4.0, 3.6 | 52.8, 53.9 |
| The sequencer answers barriers without waiting for its round | 194, 215 | 3.7, 3.2 | 53.0, 52.2 |
| Five times the delay between writes to clients | 187, 209 | 3.9, 3.2 | 55.7, 52.6 |

Fewer packets save up to a quarter of the gateways' system time, and cost more throughput than that gains. These runs had the readers' limit, so the size of an event batch was tried again without it,
in three runs with 5,120 clients and 15 s for each value. **256 is adopted,** for its CPU time; the throughput is within the noise.

| Messages per peer | 1,000 commits/s | Gateways' processes, us | Generator, us | All CPU, us |
|---|--:|---|---|--:|
| 64 | 239 | 6.5 + 3.3 | 10.0 + 1.4 | 45.8 |
| 128 | 241 | 6.5 + 2.9 | 10.2 + 1.1 | 45.2 |
| 256 | 241 | 6.3 + 2.9 | 9.5 + 1.1 | 43.9 |
| 256, and batches, rounds and binds every 0.5 ms | 240 | 6.4 + 3.1 | 9.9 + 1.0 | 45.1 |

Still only 10.6 of the 14 CPUs are busy, and no kind of thread averages above 75%. What limits the closed loop now was not found. A reader's loop still spends 7% waiting for its store in other calls.

| Option | Result |
|---|---|
| Loading a batch's requests in a short loop first, so that the misses overlap | 3% of the user time side by side, and 0 to 4% in a second form on the quiet machine. The client gains 13% from this, but here few dependent loads were left. |
| The parallel collector, whose barrier has no fence | 3%. The launcher does not know a node's roles. |
| A young generation of 4 MB | 6% more user time, and 5 us in the collector |
| `prefetchw`, or no prefetch, for allocations | 0 and 4%. I had guessed that `prefetchnta` keeps new objects out of the second-level cache; a microbenchmark showed that it does not. |
| One reader per gateway and shard | Not built. An event batch already uses one, and on separate machines at least 90% of a gateway's writes went to clients. |
| Calling BoringSSL without Netty's engine | Not built. The engine's own code is about 3% of the loop, and the handle of its buffer is private. |
| Requests that stay bytes, with all state in primitive arrays | Not built. By the first table it could save 2 to 2.5 us more, 5% of a commit's CPU. Permissions, the request gate and the simulator's oracle all work on decoded messages, so each would need a second form. |
