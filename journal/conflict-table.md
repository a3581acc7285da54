# The conflict table

Every reader decides every transaction, so replay on one core is the ceiling of the whole design. The target was 4M
onsale-shaped transactions/s, with about 5 s of history at 1M writes/s. **The target was missed: replay reaches 2.0 to
2.6M/s** on the machine below.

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
has the Bloom filters that shortened this.

## What the tests found

- The comparison with a naive model showed that a range conflict could name an older write than the latest, because the
  empty sort key is found through another table. The verdict was right, but a retry that waits for that position
  conflicts again. A conflict now names the latest write among all reads.
- Flipping each bit of an entry showed that the sizes inside a payload key were not validated, so the consumer of the
  mutations could throw halfway through an entry. They are now checked against the conflict section first.

## Not tried

Reusing evicted arrays instead of zeroing new ones; one chain node for several writes of a record to one partition;
deciding an entry one table at a time; a run on an idle machine.
