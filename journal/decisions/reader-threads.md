# A reader's threads

**Problem.** A reader did everything on its event loop. In the set-up `baseline` that loop was 95% busy at 180,000 commits/s, with 5 of the 14 CPUs idle. A profile gave
25% to applying writes, 15% to checkpoints, 13% to serving reads and 12% to conflict replay. The rest was mostly the network and its codec.

## The deoptimization loop

In 4 of 6 runs of 0.3.0, a reader deoptimized on every put from its first checkpoint on. C2 adds up the recompilations of all methods that it inlines. Beyond half of
`PerMethodRecompilationCutoff` it emits traps with the action `none`, which never invalidate their code. The loop over the checkpoint's cursors had been empty until then, so it was such a trap.

Removing that branch would only move the fault to the next rare one, in any role. So the launcher lifts the cutoff for every long-running command. With `-Xlog:deoptimization=debug`, a run
through its first checkpoint then logged 2,292 traps in the ten processes of a cluster and its generator, and none with that action.

Ordinary deoptimization remains. Without the warm-up, the first checkpoint invalidates hot code in every role at once, and commits fell from 115,000 to 22,000 for a second, on 4 shared CPUs.
One cause is that stored records use a heap buffer, which the shared codec has not seen. With the warm-up, which only `local start` skips, one run showed no such dip.

## Options

| Option | Result |
|---|---|
| Reads concurrent with writes, with epochs or sequence locks | Not built. Records are overwritten in place and their blocks reused, so a race reads foreign memory, and the simulator could not find it. |
| Replay and apply on a thread, reads on the loop under a lock | Not built. Apply and reads still exclude each other, so the loop would wait for each entry. Validations, checkpoints and the verdict history also use replay's tables in every iteration. |
| Fork and join within a flush | Not built. The worker would idle during the network's third of the loop. |
| A store per range of buckets, each with a thread | Not built. Shards already divide the store like that. |
| **A queue of operations inside the store** | Chosen |

The store already buffered its writes, and every read first flushed them. So the buffer became a queue, and the flush a wait for it. Reads, scans, polls and the steps of a checkpoint enter the same
queue as queries, whose results return as events. Any other call waits, and then has the store to itself. No caller can see a difference from one thread, so the simulator's checks stay valid:
it runs the worker's task between events. `ConcurrentStoreTest` covers the handover on real threads.

- **The loop runs a backlog below 128 records itself.** An idle cluster therefore has no further wake-up in its latency.
- **The loop waits at 16 times that backlog,** about 1 ms of work. That bounds the wait of a read behind writes. It also [limited the throughput](gateway-batches.md#the-limit-was-not-the-gateway), and is now 128 times.
- **Verdicts no longer wait for the writes,** because they depend only on replay.
- **The fair scheduler hands over a round of about one page.** Validations need replay's tables, so they have a scheduler of their own on the loop.
- **Compression has a second worker,** because it needs no store.

## Results

Microseconds of thread time per commit. The first two rows are per reader, on 4 CPUs of a host with a load average of 35 to 95, at scale 0.05. The others are the sums of two readers on a quiet host, with 4,096 clients.

| Build | Event loop | Store worker | Compressor | 1,000 commits/s |
|---|---|---|---|---|
| One thread, four readers in two runs | 6.3 to 7.7 | | | |
| Writes, point reads and compression on workers, likewise | 3.3 to 3.8 | 1.9 to 2.1 | 0.1 to 0.7 | |
| Before all speed work of 0.4.0 | 10.3, 95% busy | | | 176, 189, 184 |
| With those workers, and the gateway's first changes | 6.7, 73% busy | 4.4 | 0.7 | 200, 236, 210 |

**The threads shorten the loop, and save no CPU.** Wake-ups take about 2% of a reader, and the cache misses on requests and replies that another thread wrote about 4%. That cancels what the changes below gain.
Scans, checkpoint copies and the hashes of writes moved to the worker after these runs. None of the changes was measured alone, so the shares below are those of profiles.

| Change | Share before it |
|---|---|
| Values and rows are copied into the reply's encoding, and gateways forward that (`@Forwarded`) | Two objects per record at the reader and at the gateway. Point reads gain little, because their cost is the cache misses. |
| A record keeps its expiry field, and a leaf is searched by address | 15% of a reader with expiring holds |
| Due records are prefetched, and their heap has four children per element | 27% of the loop with expiring holds |

## Wrong guesses, and what remains

- I expected a few hot spots. The profile is flat: no method has over 4.2%, and the largest ones wait for memory. The budget of 1 us per read is missed; a read of 2.5 keys takes about 2.6 us with its share of the network.
- I expected compression to be wasted on random values. It halves a checkpoint ([rolling checkpoints](rolling-checkpoints.md)), so it stays.
- The digest hashes each overwritten value again, for 1.6%. Using the stored 16-bit checksum instead would weaken the comparison of replicas.
- Conflict replay is now the largest part of the loop, at over a quarter. Moving it needs the same queue around the replayer, and its callers turned into queries.
- The new schedules failed six scenarios that had passed by their seed. One found a real delay: gateways learned of free disk space only when the last report expired, which failed 19 of 30 seeds before any change.
  Another found too strict an oracle. A call that overlaps a running one repeats the result that its client knows, also after the key's expiry, and the oracle allowed that only for the client's own commit
  (`OverlappingCallScenarioTest`). The other four passed again with the next change of the schedule, and were not traced.
