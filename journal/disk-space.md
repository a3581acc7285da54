# Bounded disks, and checkpoints that do not disturb commits

The real-process figures come from a machine of 32 cores that other work kept at a load average of 30 to 50. Each is one
run.

## Three replicas on one file system stopped for good

Reproduced on a tmpfs of 2,400 MiB with `onsale` at scale 0.05: after 14 s all three nodes logged "full" at 401 MB free,
the same 401 MB. The checkpoint needed its size three times, ran into the floor of 32 MiB, and no commit succeeded again.

- **Reserve real blocks** (reasoned). This needs no knowledge of the neighbours, but Java has no `fallocate`, and writing
  gigabytes of zeros is what [storage-fsync.md](storage-fsync.md) had just removed.
- **Infer the share from how fast the free space falls** (reasoned). Recycled files and trims make that signal useless.
- **Chosen:** heartbeats carry an identity of the file system, and the layout servers tell each node how many replicas
  have the same. The identity includes the host name, although that misses containers: machines cloned from a running one
  have the same boot id and device, and dividing by 18 in error would be worse than not dividing.

The reserve was half the stored log, as a guess at the checkpoint's size. Readers now report that size, so a disk is full
at 80% instead of 67%.

The `OVERLOADED` had a separate cause, which a simulator test reproduced: commits that wait for space fill the gateway's
queue, so the *reads* of later transactions were refused before any commit could be told `DISK_FULL`.

## The schedule

Let C be the size of all checkpoints, B the batches between two starts of a shard, and wB the batches during which one is
written. Just before a manifest the log holds (1 + w) B of batches, which is also what a restart replays, and the chunks
written meanwhile. With B = 2C, by arithmetic:

| | Peak of the log | Replay | Checkpoint bytes per batch byte |
|---|--:|--:|---|
| Before: all shards at once, w = 1/2 | 5 C | 3 C | 0 or 1, and at least 16 MiB/s per shard |
| All shards continuously, w = 1 | 6 C | 4 C | 0.5 |
| Chosen: staggered, w = 1/4 | 3.75 C | 2.5 C | 0.5 |

A smaller w would make one reader at a time do all the work. The 57 MB/s per storage node on the 64 machines was mostly
the floor of 16 MiB/s times eight shards, not the missing stagger; the floor is now 1 MiB/s. In the simulator, four shards
write between 0.25 and 0.75 bytes per batch byte in every tenth of a cycle.

Staggering needs no messages. Every reader knows each shard's last start from the manifests, and schedules backwards from
the later shards' deadlines. A grid of `logBytes mod B` was rejected, because B changes and the error grows with the log.

A chunk holds what the last millisecond of the log has earned, from 32 to 256 KiB, so a slow link gets small entries. A
step builds at most two unless the checkpoint is late. At the 4M records/s of [checkpoints.md](checkpoints.md) that is 0.07 ms for a small chunk and
0.6 ms for a full one; the steps were not timed. Readers were never sent chunk bytes: their fragments have tags that only
a restore asks for.

## What went wrong on the way

- **Two writers used the reserve twice.** In the simulator a second replica took over on a full disk, the first went on,
  and neither manifest fitted. The writer with fewer chunks now stops.
- **Each shard estimated C as its own size times the shard count.** The shards had different intervals and collided once
  per cycle, at 0.9 bytes per batch byte. One large partition would also have made disks "full" too early. The layout
  servers now add up the sizes.
- **After a bulk load all shards were due at once.** Starting some earlier would checkpoint during the load, so the first
  round is late instead, where the disks allow.
- **Halving the cycle when 12% of the capacity was left.** At 40M records (C = 5.3 GB, three shards, three replicas on
  75 GB, 180,000 commits/s) this made all shards due together. Simultaneous checkpoints peak at 2 C of chunks instead of
  1.33 C, which triggered it again, and a replica refused 369 entries. Now a shard starts when it and its successors would
  not fit otherwise, and its pace follows the headroom.
- **That rule first read a stale headroom.** During the trim's delay it started a checkpoint after every window. It now
  waits for the trim, and disks that limit the interval are trimmed without delay.
- **Then it started the newer shards before the oldest**, because they have more chunks ahead of them. A shard now also
  starts if any later one must.
- **The bounds on a step starved the writer.** The next run at 40M records was offered far more than the machine could
  commit (195,000 commits/s). The checkpoints started in time, but each got 25 to 35 MB/s where it needed about 70, and the
  disks were full twice in 200 s, for a few seconds each. The cluster recovered and the audit passed. The inferred cause is
  two chunks per step and 64 pending ones, on a reader with long steps and a lag; the two were not told apart. A late
  checkpoint may now write 16 per step, and 512 may be pending. That change has not been run at 40M records.

With all of these, three replicas on a tmpfs of 7,000 MiB took 93,000 commits/s for 110 s (scale 0.05, two shards). They
used at most 4,345 MiB, and no disk was ever full.

## Repair and restore

Repair had 4 MiB in flight, was allowed 100 MB/s, and stopped only at 8 MiB of unsynced data, which is 115 ms of a
70 MB/s disk. A lower fixed rate would be wrong on one kind of hardware or the other. The queue is bounded instead: a reply
holds 10 ms of the source's appends (128 KiB to 1 MiB), and repair has two in flight and waits for their fsync.

To measure it, 16 nodes and the load generator shared *one* link of 100 MB/s (`tc tbf` on the loopback of a network
namespace, data on tmpfs), which is far harsher than a link each. Four shards, scale 0.05, 5,000 visits/s for 100 s; a
replica was emptied after 8 s and a reader restarted after 85 s. The builds differ by other changes too.

| Cold p99 of the worst second, ms | Undisturbed (typical) | Repair | Checkpoints | Reader restart | Refusals/s |
|---|--:|--:|--:|--:|--:|
| Before | 4 | 182 | 450 to 1,900 for 36 s | 191, by restore | 453 |
| After | 9 | 42 | not separable | 69, by catch-up | 0 |

The second run ended before its first, later round of checkpoints was complete, so it shows no more about them than
that no other second exceeded 60 ms.

At 10,000 visits/s on disks of 4.5 C, checkpoints alone saturated that link, and p99 was 250 to 590 ms while they ran
(before the first round was staggered). A tight disk is paid for in bandwidth.

## Limits

- The reserve holds one checkpoint. If its writer dies late while the disk is full, the next may not fit.
- `sealstore checkpoint` is not paced, and needs C of unused capacity.
- The size estimate ignores shared key prefixes, so the reserve is somewhat too large.
- A restore or catch-up still takes all the bandwidth that it can get; only its replies are smaller.
