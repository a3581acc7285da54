# What the client may conclude about a commit

## Problem

Rule 9 lets replay answer `UNKNOWN` when a record's origin position is older than its client table. That is safe, but
a healthy cluster should never give this answer to a first commit. Two ordinary cases would get it: a blind write from
a client that was idle for a while, and a transaction that stayed open for long. Everything here was reasoned from the
protocol, except where a check is named.

## Options

1. **After `UNKNOWN` for a record that the client sent once, fetch a newer origin and send it again.** Unsafe. The
   gateway can append a record twice on its own, after a `Filled` or a new epoch. The first copy may have committed
   and its row been evicted, and the client cannot tell.
2. **Fetch an origin before every blind write.** Safe, but it doubles the round trips of the cheapest transaction.
3. **Fetch one only if none was seen in the last second.** Chosen. Any commit or barrier on the same event loop
   supplies one, so a busy client never fetches. The clock affects only how likely `UNKNOWN` is, never an answer.

A transaction whose first read is more than a second old keeps its snapshot but takes such a recent origin. It then
commits or gets `SNAPSHOT_TOO_OLD`, which is definite and is retried. The check `commit_renewed_origin` covers an
origin above the snapshot.

## Retention by rate or by client

A client overwrites its row only within one generation of the client table. 60,000 clients do not fit a generation of
32,768, so generations fill at the commit rate, and an outcome is evicted after 2.5 million attempts, ten seconds at the
peak. With 20 generations of 131,072, active clients overwrite their own rows and evict nothing: a test kept an outcome
through three million attempts, and the tables shrank from 326 to 247 MB (commit 9e4b5b8, reverted by the next).

It made replay slower, probably because each record then touches a random row of 4 MB instead of appending one.
`ReplayBenchmark` with 120,000 slots, alternating runs on a busy machine, median of seven passes in M records/s:

| Round | Small generations | Large | Large, rows prefetched |
|---|---|---|---|
| 1 | 2.01 | 1.58 | 1.75 |
| 2 | 2.20 | 1.52 | 1.62 |
| 3 | 2.66 | 1.42 | not finished |

Small generations stay. Every reader pays that cost for every commit, whereas the limit affects only a client that is
cut off for ten seconds while the cluster runs at its peak. That client is told "unknown", never something wrong, and an
idempotency key has no such limit. Not tried: carrying the rows that were never superseded out of an evicted generation.

## Related decisions

- **A slot is not reused after an unknown outcome.** The next sequence would replace the row that a lookup needs.
- **The printable id has a checksum.** A lookup is a cancellation, so a mistyped id would cancel a transaction that
  never existed and report "not applied" for one that had committed.
- **`beginTransaction` always takes a barrier.** Its caller sees each value at once and can abandon the attempt, so
  there is no later point at which a validation could hold back a stale result.
- **Idempotency records lie in 256 fixed partitions.** The first version gave each key its own partition and swept
  with a table scan. It passed against the scripted gateway and failed on the first run against real processes,
  because readers do not scan system tables. Range scans need no such exception and visit no other table.
