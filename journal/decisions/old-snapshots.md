# Snapshots that only age ends

## The problem

Four limits ended a snapshot long before its 60 s. A range check visits every write to its partition since the snapshot and
gives up after 65,536, which 70,000 writes reach, or 1,000 writes times 100 ranges. The history of sort keys is bounded in
bytes, so long keys evict it early. The conflict table holds 5 million writes, 5 s at full load. And the undo log held 384 MiB,
also about 5 s.

## Commits

| Option | Cost |
|---|---|
| Tables for 30 s | About 500 MB of write hashes and 350 MB of sort keys in every reader and every checkpoint, a new log format, and still a limit in bytes that long keys reach |
| An ordered index of the written sort keys | Every reader inserts every sort key into a tree, although few transactions scan |
| That index, built on the first scan | One scan indexes millions of writes in one event |
| Minimum and maximum per group of writes | Useless when the writes lie on both sides of the range |
| **Refresh the snapshot** | Chosen: a round trip to each shard, only for the transactions that need it |

These costs are reasoned; only the last option was built. It is the read refresh of CockroachDB. The shard that stores a
record knows its newest version, so it can tell whether a read set has changed in time proportional to the reads, whatever was written
elsewhere. If nothing has, the gateway appends the record with a newer snapshot. A conditional commit already works that way,
so the log format, the verdicts and the client are unchanged.

What triggers it took three attempts on paper:

1. The client, after `SNAPSHOT_TOO_OLD`. Exact, but replay has then already spent its 65,536 steps on every reader.
2. The gateway, by age. 100 ranges need only 656 writes, which one commit makes in a millisecond, so no age is low enough. It
   would also hide conflicts from the filter, whose reservations keep slow transactions from starving.
3. The filter (chosen). It makes the same search as replay, with a 64th of the steps, and it counts the writes.

A record is refreshed at most once. If a shard is down or has discarded the snapshot, the record goes to the log unchanged,
so no transaction fails that would have committed before. A filter knows nothing of earlier epochs, so a transaction that spans
a failover can still be too old.

## Reads

Old versions may now take whatever the records leave of the reader's memory limit, up to 4 GiB, for 33 s. Within the first
384 MiB they stay for 60 s as before. Keeping them only on demand is impossible, because a reader does not know which
transactions are open. The periodic discard used to free 20 MB/s at most, and relied on the size bound for the rest; it now continues in
steps until it is done.

Beside `onsale` at 47,000 commits/s on one shard, a read and a commit at a snapshot of 31 s both failed on 8954518 and both succeed now.
The undo log held 435 MiB. The two builds ran at the same time and differed by 2% in commits and in CPU per commit. The full rate was not run: it needs
about 2.6 GB per cluster and replica, whose first use costs page faults on the populating thread.

## Outcomes

The client table had 80 generations of 32,768 slots. With more active slots than one generation holds, nearly every attempt
added a row, so an outcome lasted for 2.6 million attempts: 10 s. But only a slot's last row matters, and a client never reuses
the slot of an unknown outcome.

| Option | Cost |
|---|---|
| Six times as many generations | 500 MB in every reader and checkpoint |
| At eviction, move the rows that no newer one hides into an archive | About three more probes of cold generations per attempt (reasoned) |
| **Generations of 524,288 slots, updated in place** | Chosen |

With 240,000 active slots a generation never fills, so the table is 8 MB instead of 84, and `OutcomeRetentionTest` resolves an
outcome after 18 million attempts. Clients that each commit once still get 2.5 million attempts, in about the old memory. Entries of
version 1 keep the small generations; one eviction rule, by rows, gives their old verdicts.

With cold caches (see [reader state](reader-state.md#fourth-round-cold-caches)) the first version changed the time of replay by -2 to +4%,
because a probe read the rows of other keys, which were not prefetched. With tags in the index it is 4% faster than before.

## Parameters of version 0.4.0

The filter refuses a record with `SNAPSHOT_TOO_OLD`, and so causes its [refresh](../../docs/protocol.md#rule-8-verdicts-by-replay), if its ranges take over 1,024 steps or precede the filter's tables, or if a quarter of replay's table has been written since its snapshot.
A validation is refreshed if it is too old or has over 2,048 reads.

## Rules of version 0.5.0

These follow the two conditions of a [refresh](../../docs/protocol.md#rule-8-verdicts-by-replay).

3. A gateway refreshes a record once, when the filter refuses it with `SNAPSHOT_TOO_OLD`. It also refreshes a validation that is [too old or large](#parameters-of-version-040).
4. After `SNAPSHOT_TOO_OLD` in the log, the client validates the reads once. If they are unchanged, it commits under a new id at the newer snapshot.
