# Bounding the work of one request

## The problem

1,000 open transactions that each read a counter with a million newer versions stopped all commits for 12 to 25 s. The
search walked every version, and the reader, whose thread also replays the log, ran all ready requests in one event. An
audit of what a client can make an event loop do found more of the kind:

| Where | Work | Bound before | Now |
|---|---|---|---|
| Reader, any read at an old snapshot | Newer versions | The undo log: 16 million | About 200 steps for a million |
| Reader, one scan or read | Rows times versions; 4 MiB of small rows are 130,000 | None in steps | A page of 16,384 steps |
| Reader, one event | Every ready request | 32 MiB of requests, which are 100,000 scans | One page besides the cheap reads |
| Reader, the head of a queue | Tombstones | 8,192 per page, in every scan again | Once, then logarithmic |
| Reader and gateway, conditions | The values were read and sent | 4 MiB per round trip, 20 GiB per commit | No values |
| Reader, purging | 16 segments of 2,000 tombstones in one event | 32,000 tree removals | One segment's |
| Filter and replay, ranges | Writes to the partition since the snapshot | 65,536 for each of 500 records in a batch | 1,024 in the filter; see [old snapshots](old-snapshots.md) |
| Reader, validation | 20,000 keys in 80 generations | 1.6 million probes | 2,048 reads, or else in pages |
| Storage, `ReadEntries` | Entries and bytes | 8,192 entries and a reply limit | Unchanged; only nodes and operators send it |
| HTTP | Records and bytes of a request | 1,000 records, 4 MB | Unchanged |
| Every role, one commit | Decoding, copying and applying it | 8 MiB and 20,000 keys | Unchanged |

Two remain. A resubmission passes the filter, so replay can still spend 65,536 steps on it. The reads that wait for a
future position are scanned every 5 ms, which the gateways' byte limits bound.

Work is counted in steps, not measured with a clock, so the simulator schedules as production does and tests can assert it.

## Old versions

| Option | Why not |
|---|---|
| Shorten the path while reading | The first read still walks all versions |
| Skew-binary jump pointers | Deterministic, but each write must read its predecessor in the undo log, a cache miss for every cold key |
| An index of versions for hot keys | Needs a definition of hot, and memory outside the undo log's bound |
| **A skip list with one jump in every 16th version** | Chosen |

A key whose previous version is below the horizon, as most are, pays one comparison. A jump stores the position at which
its target was overwritten and not the target's version: a restored record's version can be above later writes, and a jump by
version could then lead into a freed segment. With that position a jump has the same validity rule as any other reference.
One jump per node costs O(log² n) instead of O(log n), and saves the tower of pointers.

## Tombstones

Counting live records in the tree would make every delete descend it, about 2 us in a large partition, on the thread that
limits the cluster. Instead the scan that finds only tombstones below a node marks the node with their highest position. Later scans at or
above that snapshot skip it, and an insertion or a put over a tombstone clears the marks on its path. The first scan after
a mass delete still pays for it, in pages. A node's header grew by 8 bytes.

## Scheduling

Every request is first tried as a cheap one, with a limit of 384 steps and 16 KiB, so point reads touch no queue and no map.
Others go to a fair queue by connection, which runs one page per iteration of the event loop.

- A limit per flush was wrong: the transport flushes several times per iteration, so a timer resets the budget.
- Round robin lets a light client wait for one page of every heavy one. With start-time fair queueing it goes first.
- The gateway's window per connection was not enough, because it follows the size of replies, and the worst requests have
  tiny ones.
- A connection may hold as many queued bytes as remain free, so no limit per connection had to be chosen.
- Pages wait while a gateway has 1 MiB unsent, because verdicts share that connection.

A first scenario test passed with one queue for all connections: simulated work takes no time, and the gateway's window had
hidden three quarters of the backlog. Fairness is now tested on the scheduler alone.

## Measurements

`sealstore bench-isolation`, five seconds per phase, on a cluster of tolerance 0. The two builds ran at the same time on a
machine with a load average of 13 to 20, so small differences mean nothing. Alone, the unrelated transactions had a p99 of 8 to 28 ms.

| Disturbance | Unrelated, 8954518 | Unrelated, now | Its own calls, 8954518 | Now |
|---|---|---|---|---|
| `old-versions` | 4,998 of 5,000 failed | p99 9 ms | 4,607 of 5,000 failed | p99 5 ms |
| `queue-head` | p99 6,455 ms | 36 ms | 4,999 of 5,000 failed | p50 1.4 ms |
| `large-conditions` | 4,262 failed | 10 ms | 489 of 500 failed | p99 11 ms |
| `large-scans` | p99 227 ms | 92 ms | p50 205 ms | 380 ms |
| `old-scans` | p99 23 ms | 20 ms | 5 of 5 too old | All commit |
| `large-values` | p99 479 ms | 369 ms | p50 239 ms | 55 ms |
| `large-commits` | p99 203 ms | 236 ms | p50 216 ms | 205 ms |

Each row is a cluster's first run of that kind, so it includes the JIT compiler's work. `value-sizes` for 30 s under a limit of 128 MiB
left 824 MiB held for 28 MiB of records on 8954518 and 172 MiB now, of which 368 and 97 were old versions.

At `--scale 0.1` and a load average of 70, the unrelated p99 was, on 8954518 and now: `old-versions` 134 and 11 ms, `queue-head` 1,898
failures and 172 ms (147 alone), `large-conditions` 3,342 failures and 47 ms, `large-scans` 27 and 22 ms, `large-values` 48 and 59 ms,
`large-commits` 27 and 20 ms, and `old-scans` 53 and 117 ms.

The goal was an unrelated p99 within twice its value alone. Scans are near it, and the page size trades that against their own
speed. Two builds ran side by side at a load average of 45; the cells have the p99 alone and disturbed, and the scans' p50, in ms:

| Round | 16,384 steps (kept) | 4,608 steps |
|---|---|---|
| `large-scans`, first | 11, 62; 289 | 13, 46; 568 |
| Second | 27, 11; 74 | 30, 10; 114 |
| Third | 4, 16; 49 | 4, 5; 69 |
| Fourth | 11, 13; 95 | 9, 13; 141 |
| `queue-head`, first | 11, 34 | 11, 16 |
| Second | 8, 11 | 8, 10 |

The smaller page makes large scans take 40 to 100% longer, for a gain that this noise does not establish.

## Large commits: not solved

**The goal is missed by ten times or more.** A commit is one entry, and every later offset waits until it has been encoded, sent,
synced and applied. For 20,000 records and 7 MB, a profile showed roughly 60 ms on the gateway's loop and 20 ms on a reader's. Two
of them per second block the log for more than a hundredth of the time, so the p99 is the duration of one.

The small entries behind a large one also exceed their hole timeout, and are appended again. Letting an offset inherit the transfer
allowance of its predecessor cut the holes from 40 to 6 in 40 commits, but the p99 of four runs went only from 110, 166, 327 and 292 ms to 95, 169, 321 and
222, so it was not kept. The remedy is to append a large commit as paced parts that readers stage, followed by a small record that decides
them, and to apply it in steps while reads stay at the snapshot before it. That changes the log format, checkpoints, the change feed and backups, and was not built.
