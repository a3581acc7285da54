# The conflict table

Every reader decides every transaction, so replay on one core is the ceiling of the whole design. The target was 4M
onsale-shaped transactions/s, with about 5 s of history at 1M writes/s. Two rounds reached only 2.0 to 2.6M/s on the
machine below. The [third round](#third-round), which changed the entry format too, took 36 to 44% off the CPU time and
reached 3.4 to 4.3M/s on the same busy machine.

## Method

`ReplayBenchmark`: 3.07M holds, payments and releases over 30M seats from 60,000 clients, 128 per entry, 3.8 writes
each, snapshots 2,000 transactions old, no record store. The machine was a shared, busy EPYC virtual machine (load
average 10 to 31 on 32 cores). Pointer chasing there took 7 ns in 256 KB, 15 ns in 1 MB, **147 ns in 4 MB** and 194 ns
in 64 MB, so its L3 cache was worth nothing.

## Options

**1. Generations of 4 MB open-addressing tables** (key and position in the slot; last in commit 87b9a36). The guess was
that 4 MB would stay in L3. It ran at 1.3 to 1.9M/s. The second guess, that cache misses alone were the cost, was wrong
too: generations 4 and 16 times smaller gave 1.4 to 1.9M/s. The profile was flat: lookups, appending sort keys,
prefetching and zeroing new generations each took 40 to 60 ns per transaction. By phase, decoding and hashing took
about 90 ns, the conflict table 340 ns and the client table 120 ns.

**2. Appended rows with a fingerprint index** (chosen). A generation has 65,536 rows in insertion order and a 512 KiB
index of row numbers and fingerprints. Lookups stay exact, because a fingerprint match is checked against the row.
Alternating runs under ZGC, median of seven passes in M records/s; option 2 includes the loop order described below:

| Round | Option 1 | Option 2 |
|---|---|---|
| 1 | 1.53 | 1.99 |
| 2 | 1.47 | 2.48 |
| 3 | 2.10 | 2.64 |

The worst single passes were 1.14 and 1.62. With the payload of all buckets validated and emitted, option 2 ran at 1.5
to 2.3M/s. The copy at the start of a checkpoint fell from 1.5 to 2.4 ms to 0.5 to 1.3 ms once warm.

**3. One 64 MiB set-associative table**, four ways, whose oldest way bounds all evicted keys
(`ConflictDesignBenchmark` in commit f1a5199, removed since). Both sides prefetch a whole entry, include decoding and
support scans: option 2 with sort keys, option 3 with partition hashes.

| | Option 2 | Option 3 |
|---|---|---|
| ns per transaction, five alternating runs | 272 to 374 | 507 to 624 |
| False conflicts per key read, snapshot 25,000 transactions old | 0 | 0.000% |
| 250,000 old | 0 | 0.27% |
| 1,000,000 old | 0 | 13.5% |

A transaction with 1,000 reads that is one second old at 250,000 commits/s would abort 93% of the time under option 3
(computed from 0.27%). Option 3 would also have to be copied whole for a checkpoint, where frozen generations are
shared. It wins on memory, 64 MiB against 120 MB, and on old snapshots, at one cache miss per read whatever the age.

## Old snapshots

A read visits every generation above its snapshot. With keys as the outer loop, an absent key cost 19, 202, 1,602 and
7,116 ns at ages of 2,000, 25,000, 250,000 and 1,000,000 transactions. With generations as the outer loop it costs 9,
60, 473 and 1,781 ns (100,000 keys per check; the two runs used different collectors). The largest transaction, 20,000
reads at an age of a million transactions, therefore paused every reader for about 35 ms. [overload.md](overload.md)
has the Bloom filters that shortened this, until the fingerprint groups of the second round replaced them.

## Second round

The load average was now 25 to 85, and the unchanged code took 475 to 498 ns per transaction with almost no payload (one
of 64 shards) and 497 to 588 ns as one of two shards. Separate runs could not resolve a few percent. So one process
loaded each build of `ReplayBenchmark` in its own class loader and alternated between them every 1,000 entries, by thread
CPU time, and compared their verdict digests. The table has three such runs, for one of two shards. Two copies of one
build differed by 0.9 to 2.1%, and single results jump by more, probably because the builds are compiled separately.

| Change, by itself | Against | CPU time | Kept |
|---|---|---|---|
| Fingerprint groups | Start | -10.3, -13.1, -14.3% | Yes |
| The same, also prefetching their row numbers | Start | -13.7, -13.4, -15.0% | Yes |
| Prefetch the client rows | Start | +1.8, +4.8, +0.8% | |
| | Groups | +4.6, +2.1, +4.3% | |
| Prefetch the heads of the sort key chains | Start | +0.1, +0.4, +1.6% | |
| Link the chains only when a range read needs them | Start | -1.5, -1.8, +1.0% | |
| | Groups | -2.2, -0.9, -2.3% | |
| No sort key log (wrong for scans; bounds any cheaper log) | Start | -9.5, -9.7, -8.3% | |
| No Bloom filter | Start | +0.2, -0.6, +2.6% | |
| Check that each write has its fragment without a branch | Start | -2.5, -2.5, -2.7% | |
| List the shard's fragments, so that emitting them has no branch per write either | Groups | -6.1, -5.5, -4.9% | Yes |
| Copy a short sort key as two words | Groups | +11.8, -2.7, 0.0% | |
| Count commits once per entry | Groups | +7.0, +3.7, +0.9% | |
| Prefetch the rows and nodes that an entry will append | Groups | +3.4, +3.0, +2.7% | |
| Prefetch the whole entry | Groups | +6.0, +6.7, +3.5% | |
| Reach the newest generation through a field | Groups | +3.5, +3.6, +2.5% | |
| **All kept changes** | Start | **-16.6, -18.1, -18.4%** | |

With almost no payload the kept changes took 393 to 411 ns (-17.3 to -17.5%), which is 2.4 to 2.5M transactions/s where
the old code reached 2.0 to 2.1M.

The guess was that cache misses decide, and it was mostly wrong: only one of five kinds of prefetch may have gained
anything. The largest item of the profile, 18%, was the probe loop over slots that had already been prefetched. Its exit
depends on whether a random slot is empty, so mispredicted branches are the likely cost (reasoned; no hardware counters
were read), and both kept changes remove such branches. A group holds eight one-byte fingerprints in a word and is rarely
full, so an absent key takes one load and the same path almost every time. The fingerprints of a generation are 128 KiB
instead of 512, the size of the Bloom filter that they also replace.

The price is more false positives than the filter had, about 1.6% in a full generation (computed). Looking up 20,000
absent keys in 80 generations takes 29 to 31 ms instead of 18 to 21, and four keys 16 to 22 us instead of 13 to 20. That
affects only snapshots that are seconds old, while the gain applies to every transaction.

Lazy chains were dropped because their gain is within the noise, and the first old range read would link up to five
million nodes in one pause. Keeping a reference to the section instead of copying sort keys was not built: it gains at most
9% and keeps whole entries, values included, on the heap. A smaller conflict section was not built either. Omitting
the reads that are also writes would save 8 bytes per read, but no lookup.

## Third round

The profile was flat again: no line above 6% except the lookup (17%), spread over three callers. Prefetching had not helped
in the second round, so the new guess was that the instruction count decides, and that only doing less would help. Per
write, replay hashed the sort key, looked for an earlier row, added a row, and appended a node with its own header.

| Was | Is |
|---|---|
| Every reader hashed each written sort key (7% of the profile) | The section carries write hashes. They cost no bytes overall, because a key that is read and written is listed once. |
| A write looked for its key's row first (5%) | Every write appends a row. A generation counts writes instead of distinct keys, in the model too. |
| Fingerprint groups and row numbers: two cache lines, 384 KiB | Chains with one 32-bit head: the newest row and a 16-bit Bloom filter of the chain. One line, 256 KiB, and an insertion has no branch. |
| One sort key node per write, 24 bytes plus the key | One node per run of writes to a partition, copied from the entry as a whole |
| A read went through the loop over generations | A snapshot inside the newest generation takes a shorter path |

These changes depend on one format and were built together, so only their sum was measured; the shares are from the old
profile. Both builds alternated in one process, at a load average of 45, and their verdict digests were equal.

| ns per transaction, four passes | Before | After |
|---|---|---|
| One of 64 shards | 493, 454, 414, 411 | 292, 290, 234, 231 |
| The only shard, so all payload is validated and emitted | 532, 565, 809, 564 | 384, 428, 554, 399 |

The first two passes include compilation. The second row has the on-sale's longer sort keys, and reads its 500 bytes per
transaction from main memory.

**The benchmark hid a cache miss.** In a real cluster, the client table took 5 to 6% of a reader's CPU, and the second round
had found no gain in prefetching its rows. The benchmark draws from 120,000 slots, so a slot's previous row is rarely in the
newest generation; with a few thousand clients it always is. Prefetching the row changed nothing with 120,000 slots (-0.6 to
+0.7%) and gained 6.9 to 7.3% of replay and store with 16,000. It was kept.

**Costs.** A workload that rewrites a few keys used to keep its history forever, and now keeps five million writes like any
other. The client table still updates rows in place, because there that would shorten the time in which an outcome can be
resolved. An old snapshot now reads 256 KiB of heads per generation instead of 128 KiB of fingerprints; that was not
measured again. The tables shrank from about 380 to 310 MB (computed).

**Bytes.** A fragment now holds a run: the key prefix once, and no sort keys, since the section has them. The benchmark's
transaction fell from 599 to 499 bytes, of which about 290 are values. The section fell only from 130 to 125 bytes. Leaving
out the write hashes would save 30 more and cost the 7% above on every reader. Variable-length ids and sizes would save
about 25 bytes for a branch per field. Neither was built.

## Fourth round: snapshots of 200 ms

On [many machines](../measurements/scale-out.md#the-audited-runs-after-the-redesign) a snapshot was 100 to 200 ms old at 250,000 commits/s,
which is several generations. Lookups in the older ones took 14% of a reader's samples for writes and 6% for clients.

`ReplayBenchmark` now has 48 records per entry, and ages from half to one and a half times its argument. At 50,000 it took about
twice as long as at 2,000. Builds alternated in one process every 2,000 entries, as one of four shards, on a busy machine, and their
digests were equal. The tables give the change in CPU time in three passes after the first.

| Change, by itself | Verdicts alone, 490 to 720 ns | With the record store, 780 to 1,030 ns |
|---|---|---|
| Prefetch the heads of every generation above the entry's oldest snapshot | +0.9, +1.6, -0.4% | |
| The same for the client table, with its rows | -9.6, +4.0, +1.9% | |
| Transpose the filters of eight generations into one cache line per chain | -4.2, +10.0, +1.1% | |
| The last two together, in two runs | -9.2, +2.4, -5.4% and -14.5, -17.0, -14.3% | -5.4, -10.0, -18.1% |
| Prefetch heads and the rows that pass the filters, in both tables | -10.5, -6.9, -7.6% | -1.9, -5.6, -4.6% |
| The same, but keep the conflict table's results, so a record repeats no lookup | -21.2, -20.3, -19.5% | -10.9, -13.6, -13.0% |

The guess, that the heads miss the cache, was mostly wrong. With the transposed filters, more than half of the lookup's samples were
still in the rows of keys that passed a filter, one dependent miss at a time. Those have to be listed without a branch and loaded together.

**The first version that landed was a regression.** It searched up to eight generations above the entry's oldest snapshot, for all
keys. Real latencies have a tail and the benchmark had none, so it now makes one snapshot in 50 five times as old:

| Against the start, with the tail | Age 50,000, verdicts | Age 50,000, with the store | Age 2,000, verdicts |
|---|---|---|---|
| All keys down to the oldest snapshot | +52, +36, +43% | +20, +30, +26% | +44, +22, +24% |
| Each key down to its own snapshot, from a list that shrinks per generation | -16, -19, -18% | -19, -16, -16% | +15, +15, +17% |
| **The same, listing only the reads that need an older generation** (`BatchSearch`) | **-25, -21, -25%** | **-22, -21, -19%** | **+5, +4, +7%** |

The last row is 1,063 against 832, 1,322 against 1,044 and 946 against 764 ns with the store. Young snapshots pay about 15 ns. The
search needs no limit on the age, because a key visits only the generations that it would have visited alone. Old and new code also
gave equal outcomes for 3.0M random records under 3,000 random table sizes with frequent eviction.

Nothing else in the profile from many machines is large. Store writes have 15%, [already tuned](reader-state.md#third-round); socket
writes and TLS 12%; executing reads 11%; and the queue of waiting reads 1.2%, so grouping that by position was not built.

## What the tests found

- The comparison with a naive model showed that a range conflict could name an older write than the latest, because the
  empty sort key is found through another table. The verdict was right, but a retry that waits for that position
  conflicts again. A conflict now names the latest write among all reads.
- Flipping each bit of an entry showed that the sizes inside a payload key were not validated, so the consumer of the
  mutations could throw halfway through an entry. They are now checked against the conflict section first.

## Not tried

Deciding an entry one table at a time, with a columnar section; gateways' batches could then no longer be merged by
concatenation.
