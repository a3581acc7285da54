# Conflicts of scans

A scan must conflict with a later write inside its range, even of a key that did not exist. It should not conflict with
a write elsewhere in the partition: a section has 500 seats, and a client that scans one row should not lose to a sale
in another.

## Options

1. **Partition hash.** A scan reads the partition's hash, and every write also writes it.
2. **Exact ranges** (chosen). A write carries its partition hash and sort key. Replay appends it to a per-partition
   chain, and a range check walks the chain back to the snapshot. An empty sort key needs no chain node, because a
   partition has only one and the key hash finds it.

Measured with `ConflictDesignBenchmark` (commit f1a5199, removed since) on a shared, busy machine: 100,000 scans of one
row of 25 seats, in sections drawn with the same Zipf(0.8) popularity as the writes. Every abort of option 2 is a true
conflict.

| Snapshot age in transactions | Aborts, exact | Aborts, partition hash | Share that is false | Exact check |
|---|---|---|---|---|
| 2,000 | 1.25% | 16.3% | 92% | 0.6 µs |
| 25,000 | 11.5% | 54.3% | 79% | 1.2 µs |
| 250,000 | 34.3% | 86.8% | 61% | 7.4 µs |
| 1,000,000 | 57.4% | 99.1% | 42% | 21 µs |

At 250,000 commits/s, an age of 2,000 is 8 ms, so the partition hash would abort one scan in six even in a fast
transaction, 13 times as many as necessary.

## What exact ranges cost

- **Bytes** (counted from the format): a write takes 10 bytes plus its sort key, 17 for a seat. Option 1 needs 8 per
  write and 8 per partition, so an onsale transaction is about 17 bytes larger, of 564 in the log. A range takes 12 bytes
  plus its bounds instead of 8.
- **Time**: appending to the chains was about 50 ns per transaction in a profile, whether or not anyone scans. Option 1
  would pay one more table write per partition instead.
- **Memory**: up to 160 MB of chain nodes per reader, which every checkpoint also contains. This is the real price.

A walk is as long as the partition's writes since the snapshot, so one record may visit 65,536 nodes and then gets
`SNAPSHOT_TOO_OLD`. The limit counts steps, not time, so all readers agree.

Rejected by reasoning: building the chains only when the first scan arrives. It makes workloads without scans cheaper,
but one old scan would index millions of writes in a single event.
