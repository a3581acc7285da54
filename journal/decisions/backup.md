# Backup and restore

## The problem

A backup must be consistent while 250,000 commits/s continue, and must allow a restore to any commit in a range.

## What to copy

Reasoned, not measured:

- **A table scan at one snapshot, plus the change feed.** A reader keeps a snapshot for about 1.3 million commits, or
  5 s at the peak, and a scan of 40 million records takes far longer. Rejected.
- **The storage nodes' files.** They hold unreleased and discarded entries that only a layout can interpret, and they
  tie the restore to one topology. Rejected.
- **The checkpoints and the log above them.** Chosen. It loads no reader, and the restore is the readers' own loader and
  replayer. A checkpoint's chunks lie above its start, so a single pass in offset order collects both, and always reads
  next what a trim would remove next. The price is size: the log between two checkpoints is up to twice a checkpoint.

The readers' digests at the last offset go into the manifest, so verification compares an independent replay of the
files with the live cluster, and is more than a checksum.

## How to restore

Appending the old checkpoint to the new log would be faster and would keep versions, but versions above the new log's
head break snapshot reads, so the log would have to start at the old offset. That is a change to bootstrap and to the
models. Streaming the old mutations as blind writes needs no memory, but yields no expected digest. So the command
rebuilds the state in its own memory, one bucket range at a time, and writes it with ordinary transactions. It knows
each write's position, so it can compute exactly the digest that the readers must reach, without reading anything back.

A marker record was the first idea for an interrupted restore, but only one shard would see it. Every reader holds every
counter, so the marker is a counter, and its minimum also excludes a second restore. A restore cannot be resumed,
because that would have to read the counters that the fence hides. That fence hid the data but let writes in, and the
new log reused the old positions: see [restore isolation](restore-isolation.md).

## Measurements

All on one shared machine, with a load average of 55 to 110 on the 18 cores that client and servers used, so these are
lower bounds. One run each, including the start of the JVM. The large source cluster had tolerance 0 and the middle one
tolerance 1; both targets had two shards. Exports and imports are of the `seat` table.

| Records | Backup size | Copy | Backup, verified | Restore | Export | Import |
|---|---|---|---|---|---|---|
| 1,000 | 33 kB | | 2.8 s | 4.6 s | 3.6 s | 4.4 s |
| 4 million | 0.9 GB | 15 s | 28 s | 34 s | 15 s for 3 million | 15 s |
| 40 million | 9.6 GB | 40 s | 105 s | 155 s | 41 s for 30 million | 93 s |

The large backup ran during `onsale`, whose audit passed. That load was only about 30,000 commits/s, and it dropped to
between 16,000 and 22,000 in the seconds that I looked at during a copy, because both competed for the same cores and disk.
A backup at 250,000 commits/s has not been run.

The worst gap was the copy: it must outrun the log, and the tailer had one fetch of 1 MiB in flight. It now has six per
stripe, each sized to what the previous reply held. On the large cluster under load, alternating, over 8 s each:

| Fetches in flight | MB/s |
|---|---|
| 1 | 199, 163 |
| 6 | 278, 491 |

The same comparison on the idle middle cluster showed nothing (17.0, 9.2, 8.3 s against 11.1, 8.9, 8.7 s). I suspected a
hot spot in the command, because it used 8 s of CPU for 1.2 GB, but its profile was flat. The 4 million row was measured
before this change.

## Export under heavy writes

An export scanned one snapshot, which a reader keeps only until its shard has overwritten 384 MiB. Reasoned:

- **Keep the snapshot longer.** The readers' memory would depend on the slowest export.
- **Scan without a snapshot, and repair with the change feed.** It needs only `read-only` access, but also a second
  mechanism for consistency, a rewrite of the file, and memory for every key that changed.
- **Replay a temporary backup.** Chosen. It adds one small class, and the result is checked against the readers' digests.
  The price is the `admin` identity and a backup's disk and memory, so the scan is still tried first.

One run at 40 million records, with tolerance 0 and two shards, at a load average of 38 on 32 cores. Closed-loop `onsale`
ran at 84,000 to 177,000 commits/s (means of 15 s). The scan expired after 33 s and 21 million records. Copying 8 GB
then took 11 s, and the export of all 30 million seats (6.2 GB, to a memory file system) ended after 121 s.

## Checkpoints in files

Checkpoints left the log, so one pass over it no longer collects them. A backup now copies the files of one anchor on eight threads, beside the log, and
keeps its trim lease at the start of that checkpoint until they are durable. The lease also delays the deletion of replaced files. These options were reasoned, not measured:

| Question | Options | Choice |
|---|---|---|
| A file that an earlier backup has | A hard link saves the space, but one damaged block would then lose every generation since the file was written. A directory of files that all generations share has the same fault, and needs reference counts. | A local copy, checked against the file's hash. It spares the cluster and the network. A generation grows to ten times its checkpoint, so a link would save at most a tenth. |
| A file of an interrupted run | Its hash may match although a failed fsync has left it only in the page cache. | It is written again from itself. |
| How to restore | Adopting the files would run at copy speed, but they hold the old versions and cannot end at an arbitrary position. It would also give the tool a second way to write, beside the fence of rule 12. | Unchanged: replay in the tool, and ordinary transactions. A restore therefore still takes time in proportion to the records, and memory for one pass. |
| When `checkpoint` has erased | The trim offset of a storage node says nothing about its files, and an empty list of obsolete files may only mean that the node has not learned the new list. | The node's list must be as new as its anchor, and have no obsolete file from before the request. |

I first dropped the empty `checkpoint` file from new backups. It holds the entries of the old formats, which an upgraded cluster needs until its first new checkpoint, and one path for both was simpler.
