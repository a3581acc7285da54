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

[Large commits](large-commits.md) have an entry of their own.

## The change feed

A request decoded a megabyte per stripe in one event, and up to 16 requests could do so in the same iteration. They now share 128 KiB per
iteration. `feed-pages` does not show a gain: its ten subscribers a second disturbed 0.1.0 only on an overloaded machine (137 to 2,957 ms, one run). A single transaction
is still turned into rows at once, and the 16 reads are taken in order, not by connection.

## Every shape, before and after

Three alternating rounds on two local clusters of tolerance 1 with TLS, with the same benchmark classes compiled against each client. The machine's
load average was 19 to 84 on 32 cores, and one build's isolation shapes ran beside the other's contention shapes. **A high load raises the p99 alone, and so
flatters every ratio.** The new build's isolation shapes ran after its warm-up. A first round of 0.1.0, at a load of 90 to 130, was repeated.

The unrelated p99 alone and disturbed, and the median of the disturbance's own calls, in ms, for 4 s each. `long-keys` commits a scan after
120,000 sort keys of 1,000 bytes elsewhere.

| Shape | Scale | 0.1.0 | Now |
|---|---|---|---|
| `queue-head` | 0.1 | 39 to 76, own 50; 7 to 13, own 7; 4 to 6, own 5 | 28 to 75, own 14; 40 to 48, own 7; 5 to 8, own 1 |
| `queue-head` | 1 | 21 to 2240, own 7930 with 3694 of 4000 failed; 7 to 1745, own 6713 with 3802 of 4000 failed; 37 to 2447, own 6861 with 3540 of 4000 failed | 49 to 50, own 10; 31 to 34, own 6; 9 to 7, own 1 |
| `large-scans` | 0.1 | 45 to 48, own 25; 9 to 6, own 9; 10 to 6, own 9 | 21 to 33, own 18; 37 to 174, own 40; 6 to 5, own 11 |
| `large-scans` | 1 | 23 to 42, own 80; 9 to 14, own 51; 15 to 17, own 55 | 140 to 105, own 466; 25 to 57, own 282; 5 to 14, own 82 |
| `large-values` | 0.1 | 33 to 41, own 33; 6 to 6, own 8; 4 to 5, own 8 | 38 to 42, own 45; 28 to 23, own 22; 11 to 20, own 25 |
| `large-values` | 1 | 33 to 65, own 79; 12 to 55, own 76; 8 to 51, own 74 | 50 to 57, own 277; 36 to 52, own 198; 6 to 18, own 81 |
| `large-commits` | 0.1 | 32 to 40, own 25; 4 to 7, own 10; 4 to 6, own 11 | 40 to 69, own 80; 34 to 45, own 66; 24 to 26, own 41 |
| `large-commits` | 1 | 6 to 111, own 126; 8 to 72, own 94; 7 to 57, own 78 | 62 to 113, own 318; 31 to 56, own 206; 7 to 25, own 101 |
| `large-conditions` | 0.1 | 29 to 726 with 979 failed, own 328 with 127 of 400 failed; 6 to 42, own 30; 5 to 47, own 33 | 62 to 86, own 25; 27 to 33, own 10; 11 to 8, own 3 |
| `large-conditions` | 1 | 22 to 507 with 2969 failed, own 391 with 382 of 400 failed; 5 to 355 with 3156 failed, own 287 with 390 of 400 failed; 11 to 347 with 3001 failed, own 281 with 390 of 400 failed | 39 to 58, own 16; 4 to 26, own 2; 4 to 4, own 2 |
| `feed-pages` | 0.1 | 45 to 46, own 15; 5 to 5, own 5; 5 to 9, own 5 | 53 to 100, own 22; 28 to 28, own 10; 21 to 20, own 9 |
| `feed-pages` | 1 | 28 to 23, own 7; 11 to 14, own 4; 6 to 8, own 4 | 32 to 47, own 11; 33 to 37, own 9; 10 to 7, own 4 |
| `old-scans` | 0.1 | 36 to 50, own 346 with 4 of 4 failed; 6 to 7, own 90 with 4 of 4 failed; 5 to 5, own 85 with 4 of 4 failed | 56 to 59, own 454; 22 to 30, own 293; 12 to 14, own 99 |
| `old-scans` | 1 | 23 to 47, own 751 with 4 of 4 failed; 17 to 17, own 217 with 4 of 4 failed; 6 to 7, own 243 with 4 of 4 failed | 42 to 44, own 993; 4 to 4, own 192; 5 to 6, own 215 |
| `long-keys` | 0.1 | commits; commits; commits | commits; commits; commits |
| `long-keys` | 1 | too old; too old; too old | commits; commits; commits |

Times in ms. Attempts of 2.5 s delayed nobody, and committed only after the writers had stopped.

| Shape | Scale | 0.1.0 | Now |
|---|---|---|---|
| `overloaded-key`: share of one client, median failure | 1 | 111%, 1005; 101%, 1006; 103%, 1005 | 91%, 21; 95%, 1; 96%, 1 |
| `overloaded-key` | 2 | 74%, 1005; 80%, 1005; 84%, 1005 | 96%, 6; 95%, 1; 97%, 1 |
| `slow-clients`: their share | 1 | 1.5%; 0.5%; 1.7% | 3.4%; 5.3%; 3.8% |
| `slow-clients` | 2 | 2.4%; 0.0%; 2.0% | 4.3%; 4.0%; 5.4% |
| `single-attempts`: aborts without a write | 1 | 169 of 301; 111 of 237; 194 of 228 | 0 of 270; 0 of 136; 0 of 232 |
| `single-attempts` | 2 | 451 of 713; 425 of 661; 512 of 630 | 0 of 644; 0 of 596; 0 of 648 |
| `slow-scan`: p99 of neighbors, unrelated | 1 | 365, 39; 320, 21; 322, 9 | 30, 37; 5, 7; 5, 5 |
| `slow-scan` | 2 | 355, 61; 308, 25; 310, 9 | 14, 15; 5, 5; 7, 6 |
| `unused-reservation`: slowest writer, unrelated | 1 | 1464, 48; 1470, 38; 1523, 20 | 42, 48; 7, 8; 5, 6 |
| `unused-reservation` | 2 | 1638, 66; 1577, 41; 1469, 10 | 13, 32; 9, 9; 71, 48 |
| `long-attempts`: the same | 1 | 2079, 99; 2150, 36; 2120, 29 | 61, 46; 46, 61; 6, 6 |
| `long-attempts` | 2 | 5988, 44; 2118, 46; 2187, 13 | 16, 28; 19, 16; 24, 18 |
| `best-available-recipe`: holds, unrelated p99 | 1 | 22, 145; 15, 43; 27, 32 | 598, 108; 600, 5; 600, 6 |
| `best-available-recipe` | 2 | 27, 79; 48, 24; 51, 130 | 1200, 58; 1200, 43; 1200, 11 |
| `shared-key`: p99 of readers, writer | 1 | 2478, 2716; 2084, 2148; 2832, 2646 | 2910, 451; 2220, 6; 2822, 396 |
| `shared-key` | 2 | 2812, 3066; 5444, 5890; 4645, 4620 | 2953, 455; 2828, 404; 2824, 406 |
| `shared-key-recipe`: the same | 1 | 320, 56; 233, 20; 215, 6 | 222, 12; 206, 4; 205, 3 |
| `shared-key-recipe` | 2 | 243, 29; 209, 8; 210, 6 | 239, 23; 214, 8; 206, 4 |

Every failure of an overloaded key was `OVERLOADED`; in 0.1.0 nearly all were timeouts. The two missing holds were refused as overloaded, before
[the last change](fairness.md#later-corrections) of the estimate. At four times the rate, 0.1.0 commits more than the queue does.

One run each, at tolerance 0 and without a warm-up:

| | 0.1.0 | Now |
|---|---|---|
| A read and a commit after 31 s | Too old, after 22M writes | Commits, after 14.6M writes |
| 420 and 4,200 subscribers that never read: probes answered | 30 of 30; 0 of 6 | 30 of 30; 30 of 30 |
| `value-sizes` under 128 MiB, 20 s: memory for 23 MiB of records | 490 MiB | 166 MiB |
| Its unrelated p99, at scale 0.1 and 1 | 14 to 47; 10 to 30 | 80 to 109; **22 to 176** |
| `old-versions` at scale 0.1 | 12 to 161 | 17 to 13 |

Two more runs of `value-sizes` gave 20 to 139 and 57 to 335 ms. The reader was 15% busy, and the gateway's four collections paused it for 334 ms in all; the cause is
not established. The lookup of outcomes at 250,000 commits/s was not run; `OutcomeRetentionTest` covers it in replay.

### Without a warm-up, and with smaller pages

Two new clusters and the old one in turn, at a load of 31 to 78. The variant has pages of 4,608 steps and two parts in flight. Its scans took up to 2.6 s instead of 0.3 s, for no clear gain.

| Shape | 0.1.0, already warm | Now | Variant |
|---|---|---|---|
| `large-scans` | 8 to 26; 13 to 92; 5 to 20 | 13 to 65; 32 to 46; 18 to 29; 36 to 11 | 26 to 178; 10 to 17; 80 to 62; 4 to 5 |
| `large-values` | 7 to 53; 25 to 90; 3 to 34 | 11 to 42; 13 to 25; 14 to 38; 18 to 12 | 18 to 68; 57 to 39; 31 to 28; 4 to 10 |
| `large-commits` | 8 to 70; 12 to 71; 4 to 46 | 7 to 76; 11 to 56; 12 to 43; 3 to 27 | 15 to 122; 8 to 45; 19 to 32; 10 to 32 |

### With nothing else of this benchmark running

The old cluster and the first of the new ones, both warm by now, strictly in turn, at a load of 12 to 27. `value-sizes` has the default memory limit here.

| Shape | 0.1.0 | Now |
|---|---|---|
| `large-scans` | 3 to 14, own 59; 18 to 29, own 73; 13 to 27, own 77 | 13 to 15, own 100; 21 to 19, own 109; 17 to 25, own 124 |
| `large-values` | 4 to 40, own 55; 14 to 51, own 78; 16 to 65, own 78 | 11 to 19, own 99; 13 to 21, own 111; 14 to 26, own 141 |
| `large-commits` | 4 to 52, own 87; 13 to 72, own 99; 25 to 74, own 96 | 11 to 33, own 133; 11 to 31, own 133; 21 to 53, own 237 |
| `value-sizes` | 4 to 9; 19 to 25; 21 to 31 | 11 to 40; 13 to 16; 19 to 25 |
