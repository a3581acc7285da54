# A reader restarts from its own files

## Problem

A restarted reader restored every record from the checkpoints in the log, and then replayed up to 1.5 cycles, before it answered one read. After the failure of all nodes,
40M records took 70 s to serve again, and that time grew with the data.

The plan has further steps, which are [not built](#what-remains): the same files, replicated, in place of checkpoints, and eviction. So the log's checkpoints are still the only durable copy, and these files are a cache.

## Which engine

Prototypes ran the cold visits of `onsale` (4.2 writes per commit) on `fc0512e1`. All flushed after each 128 MiB of log, and RocksDB 11.8.1 had no write-ahead log and no compression. Times are CPU time.

| | The store in memory | RocksDB alone | Memory over RocksDB (leveled; universal) | Memory over own files |
|---|--:|--:|--:|--:|
| Read on the event loop, µs | 0.22-0.31 | 5.6-8.1 | 0.27-0.33 | 0.21-0.31 |
| Write on the event loop, µs | 0.36-0.42 | 2.9-4.2 | 0.45-0.49 | 0.39-0.47 |
| Background work per write, µs | | 3.8 | 5.5; 1.9 | 0.9 |
| Write amplification | | 4.0 | 4.1; 1.4 | 0.9 |
| Cold read with `O_DIRECT`, µs | | | 89; 112 | 77 |

RocksDB alone would need about three cores of event loop per shard. Beneath memory it is fast enough, but the simulator cannot run its threads and I/O, and its files differ between replicas, so they could never be the shared copy.

## How reads meet a partly loaded store

These were compared by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Per record: an undo chain can end in "see the files", and scans merge both tiers | The original plan. Every read path changes. A blind delete must leave a tombstone, which a condition would report as a change. The digest needs the overwritten value, so audits, backups and restores would need another one. |
| Replay waits until the keys of an entry are loaded | The store stays as it is, but verdicts wait for a disk, and a catch-up does one lookup per write. |
| Per bucket | Uniform reads ask for all 4,096 at once, so nothing is served early. |
| **Per partition, with deferred writes** | No read path changes. A partition gets its saved records and then its writes at their own positions, so it has the versions of a store that never restarted. |

The cost is that the first read of a large partition waits for all of it. The store needed two changes for writes that arrive late: a segment of the undo log keeps its highest position instead of its last,
and the expiry queue checks whether a reset has already ended a record.

## Details that were decided

- **Timelines identify the history, not a checksum of the last entry.** Two histories can share an entry and differ before it, and the check needs no read.
- **The tables are written whole.** At peak they turn over within 500 MB of log, so incremental saves would write the same 150 bytes per commit, for a shorter replay. A savepoint follows twice their size in log.
- **One way to start files.** An empty, damaged, full or slow disk ends in their deletion. A cursor then copies the records into the same buffer as the mutations, and the last arrival of a key wins.
- **No filters and no compression.** Lookups end with the load, after seconds. The values of `onsale` are random, and the thread's CPU time matters more than its bytes.
- **An fsync per 4 MiB,** because a log on the same device would otherwise wait for a whole run.
- **Gateways prefer a loaded reader,** so the restart of one replica slows no read.

## What the plan had missed

- **The change feed needs the verdicts.** A restore replayed them from about the trim offset. From a savepoint, a restart of all readers would have ended every feed that lagged by a second. They are saved too.
- **A purge could delete a renewed record.** It reads its keys at the applied snapshot, so a deferred write before that snapshot does not abort it. No purge is sent while loading.
- **A reader's earliest expiry time is a promise** to table scans and ticks. While loading it reports 0.
- **A backup asks for the digest of one offset,** which may have been replayed during the load. The store keeps each offset's change, and the reader derives those digests afterwards. Their sum also checks the loaded records against the savepoint.
- **`checkpoint` erases deleted values,** and now must do so here. Deleting the files would be simplest, but would slow the restart that often follows. It forces a savepoint and a full merge instead.

## Wrong guesses

- I first enabled the files in all scenarios. Only one failed, and that showed the mistake: every scenario that restarts a reader to test a checkpoint had stopped testing it. Scenarios now have files only where they ask for them, and random runs in half of the seeds.
- Three of 17 mutants survived the first tests. In each, something else did the mutated code's work: a merge that was due anyway, log time that caught up with a reset, and a read that caused its own tick.

## What remains

Checkpoints still rewrite all records into the log, and all records must fit in memory. So the files add to the disk traffic instead of replacing it, and a reader with an empty disk is as slow as before.

- **Published files** need a file service on the storage nodes, intents and manifests in the log, a model of publication against deletion and sealing, and backups that copy files.
- **Eviction** can reuse deferred writes and lookups, with the partition as its unit. It needs filters, so that a write to a new partition waits for no read, and table scans that read runs.
  Before files are published, it would also need checkpoints that are written from runs and restored into them, which publication then deletes. So it should come last.

## Off by default

The cost was first estimated at 1 to 1.8 us per commit and replica, on a busy machine. Three alternating runs on a quiet one (`baseline`, 4,096 clients, two readers summed) showed far more:

| Build | 1,000 commits/s | Cold p99, ms | Writing thread, us per commit | Loop, us per commit |
|---|---|---|---|---|
| 003565c9, without files | 214, 215, 210 | 21.9, 21.6, 22.9 | | 7.4, 7.3, 7.4 |
| e2dcc7f0, with files | 190, 157, 177 | 27.6, 33.0, 29.4 | 6.9, 7.8, 7.0 | 8.3, 10.2, 9.1 |

The files come on top of the checkpoints in the log, so the on-sale pays twice and misses its objective. They are therefore behind `-Dsealstore.readerFiles=true` until published files replace the checkpoint writer.
