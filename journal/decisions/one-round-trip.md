# One-round-trip transactions

## Problem

An interactive `onsale` commit took 3.4 client round trips, and a hop costs 2 to 4 ms on small machines. A prototype in
which the gateway read the values and compared their prefixes cut conflicts 70-fold and p99 from 108 to 62 ms on 42 cores.
The product compared only versions, which a caller knows only after a read. A mismatch cost a second read after a barrier,
and named one key without its value. Two thirds of the holds of `onsale` fail, so the failure is a main path.

## Where to compare

| Option | Result |
|---|---|
| In replay | Not built. Only one shard holds a record, and every reader must decide alone (rule 8). |
| At the gateway, as the prototype | Each value crosses the network, and costs the reader a copy, even on success. |
| At the reader (chosen) | Values are compared in place, and a success returns an empty list. The record in the log is an ordinary one, so replay and the log format are unchanged. |

A failure returns the records of the failed conditions only. The values of all conditions would need a second round, because a
shard whose conditions hold does not know that another's fail. Values are limited to 16 KiB per shard: commits have no share
in a connection's read window, so a small request must not have a large reply.

## When to take the barrier

A mismatch must be fresh; a match need not be, because replay validates it. Hops from the gateway, until it appends or answers:

| Order | Match | Mismatch | Comparisons of a mismatch |
|---|--:|--:|--:|
| Compare, then barrier and compare (before) | 2 | 6 | 2 |
| Barrier, then compare (`BARRIER`) | 4 | 4 | 1 |
| Both at once, and compare again if the snapshot is below the watermark (default) | 2 | 2 or 4 | 1 or 2 |

The default is never slower in hops. Its costs are the second comparison, and a barrier that a match does not need; all
requests of a gateway share the rounds of barriers.

## Conflicts

After the filter's refusal the record is not in the log, so the gateway compares again, once the reader has the conflicting
position, and submits the same id. It counts these conflicts for the filter's reservations, and gives up after six, because
only the client knows the deadline. The model shows what breaks if a copy that was sent twice is retried so
(`rule9_comparison_repeated_after_resubmission`). After a conflict in the log, the client table returns that verdict for every
copy. The gateway then compares only to report a mismatch, which is the usual end, and otherwise the client retries.

## Unchanged ranges

The check of a [refresh](old-snapshots.md) looks at each record's newest version. With several shards, that write can be
above the common snapshot, and a failure would combine two states. Repeating the comparison at the newer position need not end
while the range is written. The reader instead finds each record's last write at the snapshot, tombstones included.
Below the horizon a tombstone may be purged, so the answer there is `SNAPSHOT_TOO_OLD` and not a guess.

## Measurements

Loopback, two shards, one gateway, scale 0.02, 8,000 visits/s, 512 clients on 8 connections, 6 s each, alternating on the
same data. The host had a load average near 50 on 32 cores, and a hop costs 0.1 ms there.

| Form | Cold p50, ms | Cold p99, ms | Client conflicts/s | Server CPU per commit, us |
|---|---|---|---|---|
| Interactive | 5.5; 4.0; 5.5 | 41; 16; 25 | 286; 165; 216 | 317; 311; 290 |
| One round trip, `BARRIER` | 7.2; 5.2; 4.5 | 28; 19; 18 | 0 | 307; 287; 316 |
| One round trip, `OPTIMISTIC` | 3.6; 5.3; 4.3 | 13; 28; 12 | 0 | 312; 325; 346 |

The differences in latency and CPU are within the noise. These runs show only that conflicts no longer reach the client.

## Independent reads of an interactive transaction

The first read selected the snapshot, and the others waited for it: two round trips for any number of concurrent reads, and
one request each. An idempotency key was read before the function started.

- **A flush at the end of the event** would also merge reads from other threads, but a task that the application puts on
  the event loop is not followed by a flush, and scheduling one adds a task to every read. Not built.
- **Holding reads while the function or a reply's stages run** (chosen) sends a single read at the end of the same call.
- **The idempotency key** can join the first read only if the function starts before the key is known. In a repeat, its first
  read then fails, so it never sees the effects of its own first commit. A function that starts with a scan or reads nothing
  gains nothing.

Median of 1,250 sequential calls on the same host, in microseconds, three alternating runs:

| Transaction | Round trips | Before | After |
|---|---|---|---|
| One stale `get` (unchanged, so this shows the noise) | 1 | 808; 380; 126 | 446; 181; 172 |
| Four concurrent `get`s | 2 to 1 | 713; 473; 266 | 194; 218; 155 |
| Sixteen | 2 to 1 | 456; 480; 835 | 287; 214; 257 |
| Blocking `get` and `put` with an idempotency key | 3 to 2 | 5,539; 4,284; 3,964 | 4,115; 3,671; 3,633 |

`onsale` reads with one `getAll`, so it gains nothing.

## Mutants that survived at first

The simulator's conditional transactions used only the default read mode, so one without the first barrier survived; they
now draw the mode. A gateway that answers a failed resubmission without the log is safe, because the client ignores that
answer, but the outcome stays unknown. No oracle sees that, so a scenario test does.
