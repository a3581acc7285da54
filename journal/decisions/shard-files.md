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

## Measured

One reader on four CPUs of a machine with a load average above 120, so only alternating runs compare. It was killed without load and restarted three times each way, with its files and with an empty directory.
Both ways replayed about the same log, because a checkpoint had just ended: the best case of the old way. Times count from the node's first HTTP reply, and the page cache was warm.

| Records; transactions replayed | Start | Serves after, s | All records in memory after, s |
|---|---|---|---|
| 4M; 0.65M | Files | 7.2, 8.5, 8.2 | 13.3, 14.0, 14.5 |
| | Checkpoint | 11.2, 9.8, 10.8 | The same as serving |
| 12M; 0.45M | Files | 5.2, 6.0, 5.1 | 14.5, 15.7, 13.3 |
| | Checkpoint | 13.9, 13.9, 13.8 | The same as serving |

So the time until a reader serves follows the replay and no longer the records. The load itself is no faster than a restore. With 5.1M transactions since the start of the log and no checkpoint, one run at 4M records served after 7.5 s instead of 23 s.
40M records, a cold page cache and the time to the full rate were not measured.

At 87,000 commits/s, the thread that writes the files took 1.8 µs per commit for each reader, of 26.6 µs for all servers with one reader. Without merges it took 0.9 µs, two thirds of that to sort keys within partitions.
The rate with and without files was not compared.

Under load, both readers of a shard were killed three times, one with a damaged run, and then all nodes. The audit of `onsale` passed, and `log verify` found no difference.

## Wrong guesses

- **The first version was no faster.** At 4M records it served after 12 to 21 s, against 10 to 18 s from a checkpoint. The scan competed with the catch-up, so both ended together, and each deferred write took a task of its own to attribute its digest.
  Now replay goes first, and the store reports each change. The two were measured only together.
- **After a bulk load, the first savepoint can be late.** In two runs, of 4M and 12M records, none existed after the load and its audit. I guessed that the load outruns the first copy, and started the files at 1 MiB of log instead of 64 MiB.
  The one run with that change saved at the end, as had some without it, and two scenarios of the checkpoints' pace failed. So it was dropped, and the cause is open: the parts of split commits also delay a savepoint.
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

## What published files and eviction still need

- Published runs must be equal on all replicas. Block checksums are now seeded with a random file id, and flush points are local. So derive the id from the intent's offset, and force a savepoint at the request's offset. The verdicts must be published too, or feeds end at a restart.
- Eviction should follow publication, or checkpoints would have to be written from runs. It needs a filter on partition hashes, lookups for deferred writes, totals that survive an eviction, and table scans from runs.
- After a bulk load, two runs had no savepoint yet. The cause is unknown; starting the files at 1 MiB of log did not help.
