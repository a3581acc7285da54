# Making the log's fsync cheap

## Problem

Every commit waits for one `fdatasync` on f+1 storage nodes. When a write extends a file, ext4 must also commit its
journal, so the way a log file gets its blocks is on the critical path.

## Options

A C loop of `pwrite` and `fdatasync` on ext4 in a shared virtual machine, 60 to 200 writes per cell, sizes 104 bytes
short of a block multiple except for `O_DIRECT`. Each cell is the range of the median over three alternating runs,
in microseconds.

| Blocks come from | 4 KiB | 16 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| Appending | 313-442 | 322-404 | 463-597 | 916-1,034 |
| `fallocate` | 295-358 | 278-361 | 422-524 | 800-998 |
| Written before, still cached | 116-155 | 121-144 | 192-250 | 480-553 |
| Written before, evicted | 173-206 | 189-236 | 307-376 | 638-708 |
| The same, each write padded to the block's end | 121-141 | 129-152 | 240-303 | 528-675 |
| Written before, `O_DIRECT` | 110-122 | 110-121 | 177-220 | 291-401 |

Twenty minutes later, at a load average of about 20 on 32 cores, the 4 KiB column was 665-965 appending, 372-378
overwriting and 220-291 with `O_DIRECT`.

- `fallocate` gains little: unwritten extents still need a journal commit when they are first written.
- Overwriting is 2 to 3 times faster than appending for groups up to 256 KiB.
- An evicted file, which is what a recycled one usually is, loses a third or more of that gain for small groups,
  presumably because the kernel reads a partly written block first. Padding each write with zeros to the end of its
  block removes the loss. The next group starts right after the last record, so the padding costs no space.
- `O_DIRECT` saves a further 5 to 35 microseconds for small groups on a quiet machine, and more under load or for large
  groups. It was not adopted: it would add alignment rules to the disk interface, tmpfs may lack it, and a reader that is
  seconds behind would read from the device instead of the page cache. It is the next thing to try if the fsync shows up
  in a profile of commit latency.

## Decision

This was the first decision; [the write path](storage-write-path.md) has since changed.
Buffered, padded overwrites. The next file is a renamed trimmed one if there is any, and is otherwise filled with zeros.
The following points were reasoned, not measured by themselves:

- Zeros double the bytes written until the first trim. Filling therefore pauses three times as long as each 512 KiB chunk
  took, and the writer takes the next file however far it is filled. A saturated disk degrades to appending.
- Capacities double from 1 MiB, so an idle node writes 2 MiB of zeros and 2 MiB of reserve, not gigabytes.
- The writer never waits for a file: if the next one is not ready, the current one grows.
- There is no group timer. The next group starts when the previous one completes, so groups grow with the load.

## Result

`StorageBenchmark`: one node on real files with no network, closed loop, at a load average of 18 to 24 on 32 shared
cores. Ranges of three runs.

| Entry size | Outstanding writes | Written | p50 | p99 | Read back from the page cache |
|---|---|---|---|---|---|
| 1 KB | 1 | 920-1,800 entries/s | 0.40-0.81 ms | 2.7-4.3 ms | |
| 16 KB, with trims | 8 | 74-95 MB/s | 0.96-1.2 ms | 4.9-7.4 ms | |
| 1 KB | 4,000 | 428-489 MB/s | 6.5-7.7 ms | 16-20 ms | 1,360-1,480 MB/s |
| 16 KB | 400 | 738-778 MB/s | 7.6-7.8 ms | 14-16 ms | 1,340-1,690 MB/s |
| 9 MB | 3 | 727-926 MB/s | 29-35 ms | 37-58 ms | 1,000-1,200 MB/s |

A single write takes up to twice the bare fsync of the same minutes; it includes two thread wake-ups on a busy machine.
The 1 KB and 16 KB reads have four requests outstanding. With one, 16 KB entries were read at only 620-690 MB/s (in the
shorter runs with trims), so a catching-up reader should pipeline. Reads from a cold page cache were not measured.

## Zeros under load

With two clusters on one disk, both often slowed down at the same moment, with idle CPUs and a p99 of 70-280 ms. The
guess is the disk's bandwidth, half of which went to zeros until the first trim; the device itself was not measured. For a while,
a file was not filled while the log grew faster than 16 MiB/s. One cluster on 14 CPUs, `onsale` at scale 0.1, alternating:

| | Commits/s | Server CPU per commit, us | Load of 4M records, s |
|---|---|---|---|
| Always filled | 172k, 190k, 182k | 36, 33, 33 | 8.3, 7.5, 7.0 |
| Not while busy | 179k, 198k, 213k | 33, 31, 28 | 6.8, 6.3, 5.9 |

## Nodes that share a disk

A 5-minute run at 40M records and 350,000 visits/s put three replicas on one file system with 80 GB free, less than they
need. It filled completely, and at the end of the run nothing committed and requests were refused as `OVERLOADED`, not
as `DISK_FULL`. The node logs were not kept, so the cause is inferred: each node reserves room for one checkpoint, and all
three count the same free bytes. [disk-space.md](disk-space.md) confirms the cause and has the fix.

## Deleting trimmed files

In a 30-minute run at 95,000 commits/s, on a shared machine, we expected the slow seconds to be those of the checkpoints.
Of the seconds in which the host stole less than 0.3 CPUs, 2 of 541 with a checkpoint missed the latency objective, and 56
of 505 without one. Commits stopped for 36 to 58 ms every 30 s, in the second in which disk use fell. A node kept only
the files that it would reuse within 20 s, so each trim deleted about 1.6 GB on the three replicas, and the same cycle
allocated them again. The file system was ext4 with `discard`; that the discards delay the fsyncs is a guess.

| Trimmed files | Seconds | Commits/s | Gap after a trim | Seconds that miss the objective |
|---|--:|--:|---|--:|
| Surplus deleted at once | first 1,560 | 95,000 | 36-58 ms | 163 |
| Surplus deleted evenly over 20 s | 180 | 103,000 | several of 22-58 ms | 18 |
| All kept while the log fills files (chosen) | 130 | 132,000 | at most 16 ms | 0 |

Spreading was the wrong guess: one deletion seems to cost nearly as much as many. Each row is one run, and the machine
was quietest in the last, so only the gaps at the trims compare well. Disk use now stays at the peak of the cycle, and
deleted values [remain longer](../../docs/backup.md#when-deleted-data-is-gone) on a busy node. A node that is short of space
still deletes at once.

Reading that code again showed a gap in the accounting: a deleted file counted neither as trimmed nor, until the next
poll, as free. A disk that a trim had just freed was therefore full again for up to 100 ms. In `TrimTest` it acknowledged
8 of the next 100 writes. The first version of that test passed, because the reserve of a fifth shrank with the same error.
Deleted files now count as trimmed until the next measurement.

The last four minutes of the long run were spoiled by a cluster of 150 processes that we started on the other CPUs: 122
seconds missed the objective, with one gap of 504 ms and 34,138 refusals, but no epoch change.

## Thirty minutes without deletions

An 11-minute run once seemed to hang, and the kept files were a suspect. It was the benchmark script: a report above 64 KiB blocked on a pipe
that the script read only afterwards. Repeated, that run gave 142,384 commits/s with a cold p99 of 11.0 ms and no refusal.

In a longer one, the p99 rose from 7 ms to 15-30 ms after exactly 180 s and stayed there, which looked like a limit inside the cluster. A new
cluster had no such step, but 12 to 19 ms from its start. A separate process that measured fsync and steal time explains more: in
[the other run](../measurements/fault-runs.md#without-a-fault), the mean of the per-second p99 fell from 17 to 8 ms while
steal time fell from 0.7 to 0.05 CPUs. That run was then spoiled for 710 s, because a simulation that was meant to follow it
started at once. Its memory still grew by 8 MiB a minute in the second half, over 11 processes; the cause was not traced.

A second full run, beside test suites on the other CPUs, was worse: 129,056 commits/s, a cold p99 of 118 ms, refusals in the first three
minutes (955 a second over the whole run), and 1,066 of 1,800 seconds within the objective. The host stole 1.3 to 2.9 CPUs in most of the
slow minutes that were sampled. In ten minutes with almost no steal time, one second missed. Again there was no epoch change, disk use was flat, memory grew
as in the first run, and the audit passed. No run has had a quiet machine for all 30 minutes.

## Parameters of version 0.4.0

The capacities of [log files](../../docs/formats.md#storage-files) double from 1 MiB to 64 MiB, or to a sixteenth of the [disk's capacity](../../docs/operations.md#disk-space). The next file is filled
with zeros in the background, so that an fsync writes no metadata. Trimmed files of at least half that size
are reused, and replaced by blank ones once the node has filled no file for 20 s.
