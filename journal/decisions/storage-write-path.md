# From a write's arrival to its durability

## Problem

On separate machines the disk cost about 5 ms of a commit, for an fsync of 1.7 ms. A node with 3 cores and 48 MB/s took 4.3 ms from
accepting an entry to its durability, and 0.8 ms when idle. Its log thread used 26% of a core, two thirds of it to allocate
page-cache pages. Above 16 MiB/s files were [not preallocated](storage-fsync.md#zeros-under-load), so each fsync also wrote metadata.

All figures below are **noisy**: 32 shared cores at a load average of 20 to 80, one shared virtio disk, three alternating runs.
Only cells of one table compare. "Journal" is ext4 on a loop device; the plain disk is ext4 without a journal.

## System calls

A C loop with group commit, 2,000 random arrivals a second of 12 KB. Median from arrival to durability, in microseconds.

| Blocks | Write | Groups in flight | Three runs |
|---|---|--:|---|
| Appended | buffered | 1 | 971, 745, 787 |
| `fallocate` | buffered | 1 | 791, 676, 852 |
| Appended | `O_DIRECT` | 1 | 564, 470, 591 |
| Written before | buffered | 1 | 406, 304, 404 |
| Written before | buffered | 2 | 582, 396, 436 |
| Written before | `O_DIRECT` | 1 | 388, 283, 342 |
| Written before | `O_DIRECT`, `O_DSYNC` | 1 | 389, 344, 400 |
| Written before | `O_DIRECT`, `O_DSYNC` | 2 | 406, 363, 400 |
| Written before | `O_DIRECT`, `O_DSYNC` | 4 | 472, 418, 508 |

- **Several groups in flight** were the wrong guess: each write became slower by as much as the wait shrank. The device seems to
  serialize flushes. A network disk with long, parallel writes may differ; none was available.
- **`O_DSYNC`** gains nothing on a device without FUA, and would flush once per chunk of a large group.

## Changes

`StorageBenchmark`, median in milliseconds. First with 2,000 random arrivals a second of 12 KB:

| Variant | Plain disk | Journal |
|---|---|---|
| Before | 1.90, 1.79, 2.68 | 3.50, 3.59, 3.86 |
| The log thread takes the next group itself | 1.14, 1.47, 1.84 | 2.90, 3.35, 3.62 |
| Preallocation at any load | 1.11, 0.96, 0.81 | 1.76, 1.86, 3.27 |
| Both | 1.18, 0.70, 0.59 | 1.51, 1.57, 4.03 |

Before, the event loop formed the next group when it heard of the previous one, so the disk idled for two thread wake-ups. Now it
hands records over at once, and a group is whatever waits when the log thread is free. That list is the only state that two threads share.

Then with 400 arrivals a second of 120 KB, each row on top of the one before:

| Variant | Plain disk | Journal | Read back, MB/s |
|---|---|---|---|
| The log thread takes the next group itself | 3.88, 3.75, 3.39 | 4.77, 3.99, 5.45 | 695-1,048 |
| `O_DIRECT` | 3.56, 3.75, 2.24 | 3.28, 5.18, 9.95 | 289-438 |
| Preallocation at any load | 3.27, 3.02, 2.37 | 2.83, 3.00, 10.13 | 321-499 |
| One sync per file of zeros, not per chunk (chosen) | 2.28, 2.82, 1.78 | 2.90, 4.31, 4.89 | 334-570 |

Here `O_DIRECT` by itself is within the noise, and the p99 of the chosen variant was worse with the journal (26-36 against 10-17 ms).
It was adopted for the profile above: on those machines a fresh page is far more expensive than here.

One host, `onsale` at 15,000 visits/s, median of the stage "write and fsync" in six alternating runs: 1.69, 3.08, 1.48, 1.08, 1.91 and
1.86 ms before, and 2.26, 1.39, 3.64, 0.71, 0.97 and 0.68 ms after. The commits' p99 was worse after in five of the six pairs, but their
slowest 1% spent at most 7 ms in that stage in either variant.

## Costs

- **Reads.** Nothing fills the page cache, and cached reads of a file that is written directly would make each write invalidate pages.
  So all reads are direct. At saturation a node reads back 456-562 MB/s instead of 1,488-1,832. A reader that replays needs about
  300 MB/s over all stripes. If restarts on one host suffer, the next step is several reads in flight.
- **Zeros** double the bytes written until the first trim. They need no copy or page now, and still take at most a quarter of the time.
  Saturated, a node wrote 499-525 MB/s, against 473-578 before.
  On a quiet host they took three replicas from 430 to 740 MB/s, so [they now stop above 64 MiB/s](../measurements/single-host.md#against-8954518).
