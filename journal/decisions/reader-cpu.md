# A reader's CPU time for each commit

**Problem.** On 14 CPUs, the two readers took 17 of 42 us per commit, and 25 to 30 of 64 with expiring holds and idempotent payments. In that form the store's thread is the busiest of the cluster, at 82 to 87%.
The targets were 1.5 times the commit rate, and a gap of at most 22% between the forms. **These changes reach neither:** they gain 5 to 11% of replay and store, which no run of a whole cluster resolves.

## Method

A real reader recorded its entries and point reads, in both forms at scale 0.1. One process replayed them into two to four builds, each in its own class loader, alternating every 150 kB of log, and compared their digests.
The figures are thread CPU time per log record, on a machine with a load average of 20 to 30. Builds with equal code differ by up to 3%. The start took about 1.0 us for verdicts, 4.0 for writes, 1.4 for reads and 0.75 for purges in the expiring form,
and 0.75, 1.9 and 1.0 in the plain one.

## Cache misses

| Change, by itself | Result, one figure per run | Kept |
|---|---|---|
| Prefetch the lists of deleted keys, three dependent misses per delete | Writes: -9% expiring, -11% plain | Yes |
| Prefetch the slots of `RecentExpiries` | Writes: -6% expiring, +1% plain | Yes |
| `DeadlineRanges` in a sorted array instead of a tree with streams | Verdicts: -11, -4, -10, -11% expiring. Equal bounds in 3 million random operations. | Yes |
| 16 aligned children per element of the expiry queue | Purges: -10% | Yes |
| The same with 4 children and without a branch | Purges: +12%. Speculation had been the prefetch. | |
| Hash a list of sort keys at its source, and prefetch the checksums of client rows | Verdicts: -2, -3%, which is within the noise. They had 2% of a full-size reader's profile. | Yes |
| Search the trees for a batch's insertions in lockstep (`TreePrefetcher`) | One insertion among 3.5 million idempotency keys, with 11 cached overwrites: -30, -31, -31%. Nothing in the recorded logs, whose keys ascend. | Yes |
| The same for records that change their block | -2, 0%, and +6% for plain writes without a further check | |
| Load eight probes of one search together | Writes: +4% | |
| Prefetch the end of each record | Writes: +2, +1% | |
| Collect deleted keys, and distribute 8 kB at a time | Writes: -3, -4%. Its rows would wait without a checksum. | |
| Two ways, or four times the slots, in `RecentExpiries` | Purges -17 and -4%, but writes +3 and +2% | |
| Remember the last table's totals | Writes: -1, -2% | |
| Batches of 256 writes | Writes: +2, -3% | |
| No jumps in the undo log, as a bound | Writes: -2, -7% | |
| `sun.misc.Unsafe` | All: -8%, and -10% of the compiler's time | No, [as before](reader-state.md#second-round) |
| **All that were kept** | **All: -11% expiring, -5 to -7% plain** | |

The tree searches came from a profile at full size, where 24 generators insert at 24 points of each tree, and comparisons took 7.6% of a reader. One host hides that cost.

## Deliveries

The store's worker woke the loop after each batch of 64 keys, and the loop then wrote to each gateway. Results now wait for up to 1,024 records of short operations, about 0.4 ms, and never for a scan or a checkpoint's step.
With two gateways on 4 CPUs, a reader's socket writes per 1,000 commits fell from 46 and 44 to 29 and 28, and its system time from 1.8 and 1.9 us to 1.5. Handing work to the worker only from 1,024 records on was slower, in one run.

By itself on 14 quiet CPUs, with the command below and 15 s of warm-up, it took the readers' system time from 2.5, 2.3 and 2.4 us to 2.0, 2.0 and 2.2. The rates were 110,000 (with steal), 130,000 and 126,000 before, and 128,000, 133,000 and 129,000 after, which is within the noise.

## Whole clusters

`scripts/benchmark throughput baseline --bench-options "--clients 3072 --warm-up 20 --duration 15 --expiring-holds --idempotent-payments"` on a quiet machine, alternating, without and with all of the above:

| | 1,000 commits/s | Store threads, us | Readers, us | Generator, which is unchanged, us |
|---|---|---|---|---|
| `d8d6a46b` | 122, 123, 115 | 13.1, 13.3, 13.4 | 25.3, 25.8, 26.2 | 19.0, 19.2, 18.4 |
| With the changes | 120, 102, 114 | 13.4, 13.1, 13.5 | 26.6, 27.3, 27.2 | 20.0, 20.2, 20.8 |

**That shows no gain, and perhaps a loss.** The host stole 12 us per commit in the second of the new runs, and in all three the unchanged roles took 4 to 13% more, for a reason that was not found.
On 4 busy CPUs, one reader's store thread took 7.7, 9.2 and 8.4 us before, and 7.8, 7.7 and 7.6 after.

## A reader that falls behind

At full size, a reader whose replica was away fell a second behind, refused reads, and stayed so with 0.9 of 4 cores idle. Its metrics and the code showed three loops that feed themselves. **Their removal has not been measured here.**

- [Its purges had nearly stopped](../bugs/time/second-replica-stops-purging.md).
- During a backlog, a round of purges runs every 4 ms. It ran on the loop, after waiting for the store's whole queue, so the two threads alternated. It is now a query of the store. While partitions are evicted it still waits, because residency and the records must be of one state.
- The full queue has about 75,000 waiting reads (computed). They were in one heap, and the search for timeouts visited each twice every 5 ms. They are now grouped by offset, and that search visits 4,096 per tick on average.

## Wrong guesses, and what stands in the way

- I expected hot spots. The 30 hottest instructions have 17% of the samples, and 1,000 have 59%. Java has no prefetch instruction, so the loads that replace one, a sixth of the time, overlap only each other.
- The compiler took 1.2 to 8 us per commit, depending on whether the first checkpoint fell into the run. No method had over 3% of that, apart from the JDK's own; see [the compiler's time](compiler-time.md).
- Origin positions of payments looked several generations old in the client table. They are recent.
- Every replica applies every write, at about 0.5 us, and both hashes of a value are needed for the digest. A large gain needs fewer reads and writes for each commit, or more shards.
