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
