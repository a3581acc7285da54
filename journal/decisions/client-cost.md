# The cost of the clients

All figures are from four CPUs of a machine with a load of 70 to 190, where one build varied by a factor of two. So two builds ran at the same time on the same CPUs, each with its own
cluster of four nodes, and the client's CPU time is compared with its gateway's. Differences below 5% are noise.

## The Java client: the goal was missed

The goal was half of the generator's CPU time per commit. On a quiet machine with the set-up `baseline`, it was 12.6 us before the work on 0.4.0's commit path, and 12.5 us after it.

A commit takes 1.65 transactions and 2.3 round trips, and allocates 6 KB. The profile is flat: no method has over 8%. The workload takes 27%, the codec 17%, the dispatcher 13%, the kernel 6%,
the copy of the last commit 6% and the clocks 4%. The hottest instructions are the first use of each object after a round trip, and the locks and atomic updates that follow allocations.

| Attempt | Client's CPU time relative to the gateway's | Result |
|---|---|---|
| No contender before a conflict, no timer while a read is outstanding, no copies of key lists, a Bloom filter for the last commit, values without buffers in the generator | From 1.10 to 1.17, to 1.06 to 1.22 | Kept. It allocates fewer objects, but the gain in time is within the noise. |
| Touch the objects of 32 replies first, so that their cache misses overlap | From 1.06 to 1.03 | Dropped: it also reorders replies and disconnects. |
| A young generation of 48 MB, which fits the cache | From 1.42 to 1.49 | Dropped |
| Longer allocation prefetches and conditional card marks, three variants | From 1.37, 1.42, 1.48 to 1.35, 1.46, 1.49 | Dropped |

The wrong guess was that a few objects explained the cost. Encoding a record once and forwarding replies as bytes each added a copy in the client, together 13% of its allocation.
What is left needs another design: one reused object per transaction instead of about twenty, writes that go straight into the encoded record, and no locks on the event loop.
The public API allows a function to write from any thread, and returns three futures per transaction. [The next attempt](client-cache-misses.md) found another cause.

A blocking call used to wake the event loop only to be woken by it for its function. It now starts the function itself. Over the 101 rows of `bench-api`, the geometric mean of the
median latencies is 0.91 times that of 0.3.0, with all other changes of 0.4.0. Single rows were up to 1.8 times slower in that one run, most of them of under 2 ms; they were not repeated.

## Expiring holds and idempotent payments: the goal was missed

The goal was at most 15% fewer commits than in the plain form. It is 31% (47,000 against 33,000 commits/s at scale 0.1), after 33 and 39% before.

A client could not reuse its own write if that expired, because only the gateway knew the expiry time. A commit's reply now has the time from which its times to live count, unless the record was
sent twice. So the release of a hot hold, and a payment without a key, need no read. [One case was missed at first](../bugs/time/reuse-of-write-that-was-never-present.md).

Every role still takes 35 to 40% more per commit, the sequencer and storage too, and a reader 70% more. The form does more work per commit:

- An abandoned hold ends with a purge, which is no commit, instead of a release, which is one. A cold visit has 2.4 commits instead of 2.7.
- Abandoned holds keep their seats for 10 s, so there are 0.81 declines per commit instead of 0.64.
- A payment reads and writes its key. Only a reader knows that the key is unused, so the payment cannot reuse its hold.

**On 14 quiet CPUs the gap is larger,** 53%: 103, 108 and 112 thousand commits/s against 194, 231 and 237. At a higher rate, more seats are held by abandoned holds.
A run at a similar share of held seats had 1.25 declines and about 2.1 reads per commit, against 0.64 and 1.2. So the form sends about 45% more requests per commit,
and by that estimate would be about 30% slower even if expiry and keys cost nothing. So the goal of 15% seems out of reach in commits per second.

The largest avoidable cost was the reader's expiry heap: its store thread took 12 us per commit instead of 5.4. Most holds are overwritten within 10 ms, but each left an element
that cost a lookup and a removal 10 s later, partly while the reader's loop waited. `RecentExpiries` now drops those first. In profiles on a busy machine, purges fell from 7.7 to 4.6% of the reader,
and the loop's waits for the store from 8.7 to 3.7%. The readers' compilers took another 7 us, which is warm-up: a log of deoptimizations showed no loop.

## Python on a hot key

A transaction took three requests: a read, a transaction id and the commit. The first read now returns the id, so a turn holds the key for one request less.

| Commits/s of 64 processes on one key | 0.2.0 | 0.3.0 | Now | Longest call, s: 0.2.0 and now |
|---|---|---|---|---|
| The quietest run | 489 | | 370 | 5.2 and 1.7 |
| Three runs on the busy machine | 230, 174, 184 | 48, 48, 67 | 62, 71, 85 | 5.6 and 2.4 |

With 8 and 32 processes, the quietest run reached 425 and 457 against 407 and 428. The rate of 0.2.0 comes from one client that wins again and again, while others wait for the whole run of 5 s.
Now they take turns, and a turn waits for a process to be scheduled. A loser still makes up to 12 attempts before it queues, because a failed comparison does not say that a queue exists.

**That was the wrong cause.** A table of the keys with waiters, which made a loser queue at once, changed nothing (35 and 90 commits/s against 39 and 82; commit "Race silent gateways in Python"), and was removed.
A timeline of all requests then showed that half of the turns were wasted. A commit that met a reservation queued within its request, failed its comparison in its turn, and queued again for the next attempt.
Now it fails at once if it has read the reserved key. In single traced runs of 64 processes, the steady rate rose from 67 to 175 commits/s, on a machine whose load fell meanwhile. Each turn now commits, and takes as long as a lone client's transaction.
When all start at once, the first second still goes to 12 lost attempts each.

## Other calls

Beside 0.3.0, the six requests of `scripts/benchmark http` reached 0.95 to 1.32 times the rate, and the short commands took the same time. Each of 13 Python calls was as fast or faster, before the change above.

## Loading

On separate machines, 32 loaders took 79 ms per section, so latency limited the load of 40M records. There are now 128. On one host, where the CPUs limit it, 4M records took 7.1 s instead of 10.2 s with 0.3.0.
On separate machines, 40M records then took 56 s. The one loading generator had 2 cores, and needs about 25 s of CPU time for them before TLS and the network.
So all generators of a run now load a share, and generator 0 then loads whatever is absent. That was not measured on separate machines.
