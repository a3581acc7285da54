# Rolling checkpoints

## Problems

1. **A full disk could need an operator.** Deletes were refused, and a restart of all nodes during a checkpoint wasted the
   reserve ([disk-space.md](disk-space.md#a-power-loss-on-full-disks)).
2. **One reader wrote everything.** Shards took turns, so at 250,000 commits/s one reader sent three copies of about 70 MB/s
   over a link of 220 MB/s while it served reads.
3. **Three rules set one pace** (`CheckpointCycle`, `SpaceForecast`, `CheckpointPacer`), and two more classes kept chunks reusable.

The common cause was the unit. A checkpoint was a whole shard with its own tables, so it was all or nothing, had one writer,
and had to be staggered against the other shards.

## Options

| Option | Result |
|---|---|
| A reserve of two checkpoints | Reasoned. It survives one failure, the data must fit 3.2 times, and the writer stays alone. |
| Gateways stop all batches on full disks, so that chunks stay reusable | Reasoned. It excludes deletes. |
| **Chosen:** slices of buckets with their own manifests, and the tables as a checkpoint of their own | A failure wastes one slice per reader. All readers write at once. Nothing is staggered or reused. |

The earlier objection to parts, that each needs its own tables, was wrong. A record that is copied at any time after some
tables' start is valid for those tables. The tables are equal on all shards, so the cluster needs them only at the points where
replay may start. The store now keeps its digest per bucket, so that each slice verifies itself.

With K tables per cycle, a restart replays up to 1 + 1/K cycles. For 4.0 GB of records, 0.33 GB of tables and 6.5 GB of replay,
by arithmetic:

| K | 1 | 2 | 3 | 4 | Before, four shards |
|---|--:|--:|--:|--:|--:|
| Checkpoint bytes per batch byte | 1.33 | 1.08 | 1.02 | 1.02 | 1.0 |

K is 2, because the tables are most of a small data set's checkpoint.

## The rule

Every record is rewritten once per cycle, and a cycle is a fixed growth of the log. Checkpoint bytes per batch byte in the
simulator, in samples of C / 10 (`CheckpointPaceScenarioTest`), and what went wrong on the way:

| Build | 3 shards, 5.5 C | 6 shards, 8 C |
|---|---|---|
| Before (mean / peak) | 0.72 / 0.95 | 0.50 / 0.90 |
| First version | 0.24 to 2.31 | 0 to 2.95 |
| One idle pace for all readers, and empty chunks as keep-alives | 0.77 to 1.66 | 0.34 to 0.64 |
| The capacity of a shared file system is the mean of its replicas' | 0.66 to 0.93 | 0.36 to 0.70 |

- **An idle pace per writer** added up to more than the paced rate, and all writers then paused together.
- **The smallest replica's capacity** fell by a whole checkpoint at each trim, because replicas on one file system keep
  different numbers of files for recycling. The first guess had been late writers.
- **Planning for two copies of every record** cost 2.9 bytes per batch byte at 4.6 C. Only a first cycle holds two, so it
  starts early instead.
- **Trimming without delay only above 75%** was too late on a small disk, whose reported headroom is 0.3 s old.
- **Each audit waited a second for a dead replica**, 16 times per cycle. Now only the first does.
- **Padding** makes a small commit take 4 KiB, so on small disks a cycle also counts a block per offset. Both numbers are in
  every manifest, which keeps the rule free of feedback.

## The reserve

Below 1.5 C of free space only deletes are stored, and below 1.25 C only checkpoints. So whenever a batch is stored, a whole
cycle still fits, and a fifth of C remains for the slices that failures waste. If the data itself does not fit, no checkpoint
starts until the deletes have used their quarter or made it fit: a checkpoint would only take their space.

Each replica keeps C in a file. Without a report it counts every new entry as growth of C. Counting them between ordinary
reports too made the capacity a sawtooth, so there it extrapolates the reported growth.

`InterruptedCheckpointScenarioTest` draws the shard count, the disk size, and up to three faults at random bytes of the
checkpoints, the first a power loss of all nodes. All eight of its cases stay full on 8954518.

The number of failures that one reserve survives is finite. Only a trim frees abandoned chunks, and it needs a complete cycle.

## Fewer bytes

At 40M records, `onsale` has 4.4 GB of records, and tables of about 0.26 GB. With a cycle of 4.3 GB that is 1.14 checkpoint bytes
per batch byte, or 91 MB/s at 250,000 commits/s. The ratios below are those of the `zstd` command on a real checkpoint of 4M
records, in blocks of 64 KiB, on a busy machine. Most of each value is random padding, so they are a lower bound for other data.

| Option | Records | Conflict table | Sort keys | Speed | Bytes per batch byte |
|---|--:|--:|--:|--:|--:|
| **Chosen:** Zstandard, level -1 | 1.46 | 1.88 | 2.55 | 340 MB/s | 0.76 |
| Zstandard, level 1 | 1.45 | 1.88 | 2.87 | 200 MB/s | 0.76 |
| Varints and shared key prefixes (arithmetic) | 1.25 | | | | 0.94 |
| Only changed records, all of them every fifth cycle, compressed (arithmetic) | | | | | about 0.3 |

Writing only what changed wins on bytes: 6 to 12M seat writes per cycle touch 4 to 7M of 30M seats. It was not built because of what
it costs elsewhere. The log can be trimmed only below the last full copy, so it would hold five cycles of batches, 22 GB, where
three stripes of 8 GiB have a capacity of 16 GB. A restore would load up to 1.7 times as much, the store would have to keep
deleted keys for a cycle, and a writer would still visit every record.

Chained replication and a stream outside the log were not built either. Spreading the work already takes a writer's traffic
from three copies of everything to three copies of a sixth or less: by arithmetic 28 MB/s on each of six readers, and 14 MB/s
more on the one with the tables, instead of 211 MB/s on one. Compression then costs each of them about 4% of its loop.

On one host (10M records, two shards of two replicas, 18.5M commits), three readers wrote 338 to 344 MB each and the one with
the tables 633 MB, without a takeover or an abandoned slice.

The cycle is planned with the compression ratio of the reader's last slice. With the plain size, three stripes of 8 GiB would
have shortened it by a third. The reserve keeps the plain size, because the next records may not compress.

With chunks of 128 KiB, separate machines at 205,000 commits/s and 20M records wrote 39 MB/s in 440 chunks/s. The readers' loops
were the bottleneck, and every entry costs each reader a push and a release. So a chunk has 384 KiB, about 256 KiB compressed, and is
copied in four steps. The gain was not measured by itself.

## Less to replay

Replay starts at the tables, which are older than most slices. A slice includes every write through its start, so the store now
ignores those. The cluster above restarted its four readers from the same log, 10.6M transactions after the base, with each
build in turn. The machine had a load average of 40 to 55, so the CPU time of the busiest thread is the better figure.

| Run | 1 | 2 | 3 |
|---|--:|--:|--:|
| Before: seconds until all serve; CPU seconds per reader | 41; 25-29 | 35; 24-27 | 40; 26-28 |
| After | 32; 20-22 | 29; 20-23 | 38; 22-23 |

## A miss on tight disks

While data grows on a tight disk, the cycle shrinks, and the streams are suddenly late. Speeding up in proportion to the delay
made the first cycle's peak 1.7 times the mean rate. A fifth per late cycle makes it 1.4. Planning the first cycle for 93% of the capacity
also lowered the peak, but refused commits at 4.5 and 4.7 C. Planning later cycles for 89% filled a disk of 5.5 C once, because the
base is up to a slice older than 1.5 cycles and files are trimmed whole. They are planned for 80%.

So tight disks pay for the larger reserve in bytes. With values that do not compress, three shards write 1.0 checkpoint bytes per
batch byte at 5.5 C (0.72 before), and 1.8 at 4.5 C (1.14 before, at 4.6 C).

### The first cycle's peak came from the files

Six shards at 4.6 C peaked at 1.64 times their mean in the first cycle, against a limit of 1.5, and that row of the test was given more disk at first.
The planned cycle was 0.60 C at the peak and 0.85 C later. The first guess, the reserve's margin for growth, changed no digit when it was left out.
The cause was that preallocated files counted as neither log nor free space. They exist only while space is plentiful, so the capacity was lowest just when
the first cycle was planned. They now count as capacity.

A second fault had the same origin. With 150 MiB, the capacity was 54 MiB, but files still doubled to 64 MiB, and a trim frees only finished files. Of 60,000 lone
commits on real processes, 14 attempts were refused. A file is now at most a sixteenth of the capacity, and none was.

| Mean / peak over mean | 3 shards, 4.2 C | 3 shards, 4.6 C | 6 shards, 4.4 C | 6 shards, 4.6 C |
|---|---|---|---|---|
| Before | 3.14 / 1.40 | 1.90 / 1.27 | 1.71 / 1.98 | 1.51 / 1.68 |
| Both changes, files of an eighth | 2.17 / 1.31 | 1.57 / 1.13 | 1.59 / 1.14 | 1.39 / 1.14 |
| Both changes, files of a sixteenth (chosen) | 2.15 / 1.22 | 1.57 / 1.14 | 1.57 / 1.15 | 1.35 / 1.15 |

These disks have no allowance for the padding of groups, which the test had also been given (2.8%).

The low capacity had hidden a third fault. With four records, each stream ended in a slice of empty buckets, which waited half a cycle for the slice before it,
and 12 of 16 seeds filled the disk before the first trim. Empty buckets now join the previous slice, and none does.
