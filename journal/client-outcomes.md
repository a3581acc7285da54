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

## Related decisions

- **A slot is not reused after an unknown outcome.** The next sequence would replace the row that a lookup needs.
- **The printable id has a checksum.** A lookup is a cancellation, so a mistyped id would cancel a transaction that
  never existed and report "not applied" for one that had committed.
- **`beginTransaction` always takes a barrier.** Its caller sees each value at once and can abandon the attempt, so
  there is no later point at which a validation could hold back a stale result.
- **Idempotency records lie in 256 fixed partitions.** The first version gave each key its own partition and swept
  with a table scan. It passed against the scripted gateway and failed on the first run against real processes,
  because readers do not scan system tables. Range scans need no such exception and visit no other table.
