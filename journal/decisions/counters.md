# The number of counters

## Problem

Every reader holds every counter, because each must decide `OUT_OF_BOUNDS` alone. The table was a map of objects with a
limit of 262,144 counters, and the limit had the same verdict as a bound. A purchase limit per customer reached it, and
the shop then looked sold out while `status` was healthy.

## Options

| Option | Why not |
|---|---|
| A verdict of its own at the same limit | Honest, but a counter per customer still fails. |
| The gateway reads the counter from its shard, and replay keeps only recent values | Scales with the shards, but adds a round trip to every addition and lets a blind addition get `SNAPSHOT_TOO_OLD`. |
| 128-bit hashes in place of keys | Halves the memory. Keys contain customer input, so the hash would have to be cryptographic, on the path that limits the cluster. |
| Native memory | A checkpoint's snapshot outlives a rebuild, and has no end that could free it. |
| **Keys and values packed into byte arrays, bounded by the heap** | Chosen. |

A snapshot only notes the end of each segment's rows. A later write appends a row instead of copying the segment, which
with millions of counters would have paused replay after the start of each checkpoint.

Memory differs between readers, so it cannot decide a verdict directly. Refusing all counter updates at the gateway, as
for puts, would have stopped sales from existing stock and left no way to bring a counter back to 0. The gateway marks the
record instead, and replay refuses only the creation of a counter, with `MEMORY_FULL`. Entries of version 1 keep the old
limit, so they replay to the same verdicts.

## Measurements

Local processes on a shared machine with a load average of 30 to 40 on 32 CPUs. A reader with `-Xmx2g` took 10.0 million
counters of 53 to 60 bytes each, at 180,000 to 340,000 per second, and then refused with `MEMORY_FULL`. At that size it
listed them in 12 s, wrote a checkpoint in 18 s, and restarted from it in 14 s.

The expectation was that packed rows would also be faster. They are not measurably so. In ns per record with one addition,
over three alternating runs:

| Counters | Map of objects | Packed rows |
|--:|---|---|
| 100 | 151, 269, 286 | 287, 215, 261 |
| 200,000 | 1,052, 1,103, 927 | 1,092, 1,127, 1,041 |
