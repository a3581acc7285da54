# One deadline for every checkpoint

## Problem

[Checkpoint files](checkpoint-files.md) were written at 3.0 to 5.5 times their mean rate in `CheckpointPaceScenarioTest`. On 32 CPUs, `onsale` alternated between stretches with a cold p99 of 20 ms and of 100 to 400 ms,
and the bursts were the suspect.

## The bursts are not the cause

`scripts/benchmark throughput shared --local-options '--shards 2 --gateways 7' --bench-options '--rate 400000 --warm-up 30 --duration 55'` now prints the disk's and the uploads' rate. Of four runs, one had no stolen CPU time. It had the old pace:

| Seconds | Uploads, MB/s | All writes, MB/s | Cold p99, ms |
|---|--:|--:|--:|
| 1 to 10 | 73 to 114 | 396 to 456 | 69 to 146 |
| 11 to 18 | 0 to 93 | 352 to 446 | 18 to 25 |
| 19, the tables' file | 255 | 603 | 17 |
| 20 to 31 | 62 to 131 | 389 to 480 | 19 to 26 |
| 32 to 37, mostly between two checkpoints | 0 to 82 | 318 to 396 | 32 to 207 |
| 38 to 48 | 32 to 168 | 237 to 448 | 29 to refusals |

The highest burst had the best latency, and a bad stretch continued without any upload. Most bad stretches lasted 10 to 17 s, and ended with refusals for 2 to 4 s, after which the latency was good again.
**Their cause is unknown.** A cycle of the garbage collector was the next guess, but on separate machines those took only 0.1 to 0.2 s.

## Options

| Change | Peak over mean in the five setups of the scenario | Kept |
|---|---|---|
| Before: a deadline of 0.85 intervals, and of 0.5 on small disks | 3.0 to 5.5 | |
| One deadline of 0.95, with an interval that is shorter by as much, so the log's bound stays. A checkpoint no longer inherits the credit of a late one. | 2.0, 2.2, 2.1, 2.1 and 3.4, without a refusal | Yes |
| Count only the unvisited part of a slice as due | Worse. It was tried without the reset of the credit: checkpoints ran late, and the next began with a burst. | No |
| Storage nodes spread their backlog of uploads over 2 s, but take at least a third of the append rate | Not visible there. On 32 CPUs the tables' burst fell from 225-258 MB/s to 160 or less, but the latency was no better. Both runs had much stolen CPU time. | No: it makes checkpoints older |

**Wrong guess:** that an even rate needs more space for the log. With deltas, a shorter interval costs only the tables.

## What remains

The scenario's limit of 1.5 is still missed. The samples suggest three causes: files are counted whole when they are published, and all replicas publish at about the same time;
the rate falls towards the end of each checkpoint, because the slices in progress count as due; and with six shards the minimum pace of an idle log exceeds the one that the log needs.

## Rules of version 0.5.0

- **Writers.** The reader that wrote the last tables in time writes the next. Meanwhile the replicas of a shard divide its buckets, in slices of up to 96 MiB. Another reader takes over after 2 s without a manifest, later for large tables, and at once from a reader that is down, loading, a second behind the log or a quarter of its share behind the pace.
- **Rewrites.** Below the higher [limits of a slice](../../docs/formats.md#checkpoint-schedule), a reader rewrites about a 16th of its shard per checkpoint.
