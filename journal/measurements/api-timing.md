# Timing every call and command

`onsale` uses small values and a few keys. `sealstore bench-api` and `scripts/time-commands` look for calls whose cost is
out of proportion elsewhere. All figures come from a shared machine with a load average of 40 to 100 on 32 CPUs, where a
repeated row varied by up to 4x. Only large effects mean anything.

## What showed no gap

Point reads, updates and scans of 100 records showed no trend from partitions of one record to a million, uniform or
skewed. In the first run the rows got faster as the partitions grew, which was the order of the rows: the servers were
still compiling. Time grows with bytes rather than keys: 1,000 keys of 16 bytes take about twice as long as one, or less.

## Scanning a small table: 174 ms to 2 ms

A table scan walks the partition index in hash order and drops other tables' partitions. So scanning 1,000 records took
174 ms beside a table of a million partitions, and the time grows with the whole store. An index per table would change
the order that checkpoints and resume tokens rely on. Instead a reader keeps one bit per table and bucket
(`TableBuckets`, 128 KiB), and the cursor skips buckets without the bit: 2.2 ms. The cost is a hash of the table name
and one bit per inserted record (not measured). It does not help a table whose partitions occupy most of the 4,096
buckets.

## Command startup

`sealstore get` spent almost all of its time before its first request. CPU time, three runs each, because elapsed time
followed the machine's load:

| Variant | CPU s | Cost |
|---|---|---|
| Before | 2.0 to 2.3 | |
| Dynamic class archive | 1.4 to 1.5 | 23 MB, and 2 s more for the first run |
| AOT cache of JDK 25 | 1.4 to 1.5 | 40 MB, and 6 s more CPU for the first run |

The expectation was that the AOT cache, which also links classes, would be clearly faster. It was not, so the launcher
uses the cheaper archive. It writes one per command, to a temporary name first, so that concurrent commands never map a
partial file. A class-loading log then showed about 30% of the elapsed time in picocli, which inspects every subcommand
by reflection, and whose own classes were not archived. Now only the named subcommand is built. That change was not
timed by itself, and its gain in CPU time is within the noise. Both together, for `put`, alternating with the old build
four times: 1.45 to 1.76 s before and 0.85 to 1.18 s after; CPU 2.1 to 2.3 s before and 1.4 to 1.5 s after.

Of the 1.1 s that remained in one trace, the JVM and picocli took 0.45 s, Jackson 0.25 s, Logback's XML 0.15 s, and Netty
with the request 0.25 s. There is no single large part left.

## Open gaps

- One client on an idle cluster: a read takes about 0.7 ms, a write 2.3 ms, and a read with a write 3 ms, against a goal
  of 2 ms. Each step wakes a thread, and every CPU was contended. It needs a quiet machine before any change.
- Loading reached 130,000 to 260,000 records/s through one client, and 360,000 with `onsale`'s loader (4M records in
  11 s), against a goal of a million. In the latter each reader used 11 to 12 s of CPU, each storage node 8 s and each
  gateway 6 s, compilation included. The readers are the first suspects: with one shard, each inserts every record on
  one thread. This was not profiled.

## Summary of version 0.1.0

These are the ranges of the p50 in two runs of version 0.1.0 on a busy machine.

| Keys x value bytes | `getAll`, ms | `scan`, ms | `put`, ms | `getAll` and `put`, ms |
|---|--:|--:|--:|--:|
| 1 x 16 | 0.9-1.1 | 0.9-1.2 | 2.5-4.0 | 3.1-4.2 |
| 1,000 x 16 | 1.4-2.3 | 1.2-1.3 | 3.8-4.8 | 5.9-6.3 |
| 1,000 x 1,000 | 3.9-9.2 | 3.3-7.4 | 12-20 | 24-26 |
| 10 x 100,000 | 2.6-5.1 | 2.8-3.9 | 7.6-12 | 11-14 |

A table scan of a million records takes 1.1 to 1.4 s, and one client loads 130,000 to 260,000 records/s. The commands `get`,
`put`, `delete`, `scan` and `status` take 0.8 to 1.7 s, almost all of it the start of the JVM. The first successful run of each is slower,
because it saves its classes in `class-archives`, beside the directory of the jars, if that is writable.

## All rows of version 0.1.0

The figures are p50 in milliseconds, as the range of two runs on a shared machine (load average 40 to 60 on 32 CPUs).

| Keys x value bytes | `getAll` | `scan` | `put` | `getAll` and `put` |
|---|--:|--:|--:|--:|
| 1 x 16 | 0.9-1.1 | 0.9-1.2 | 2.5-4.0 | 3.1-4.2 |
| 10 x 16 | 0.5-0.7 | 0.6 | 2.6-2.9 | 3.4-4.0 |
| 100 x 16 | 0.9-1.0 | 0.4-0.9 | 2.6-3.1 | 3.6-4.5 |
| 1,000 x 16 | 1.4-2.3 | 1.2-1.3 | 3.8-4.8 | 5.9-6.3 |
| 1 x 1,000 | 0.7-1.2 | 0.4-0.6 | 2.3-3.7 | 2.8-3.6 |
| 10 x 1,000 | 0.4-0.6 | 0.4-0.7 | 2.0-5.0 | 3.2-5.2 |
| 100 x 1,000 | 1.1-1.8 | 0.9-2.1 | 3.7-6.7 | 5.7-10 |
| 1,000 x 1,000 | 3.9-9.2 | 3.3-7.4 | 12-20 | 24-26 |
| 1 x 100,000 | 0.9-2.0 | 1.0-2.4 | 2.7-9.9 | 3.7-7.5 |
| 10 x 100,000 | 2.6-5.1 | 2.8-3.9 | 7.6-12 | 11-14 |
| 100 x 100,000 | 46-71 | 37-79 | too large | too large |
| 1,000 x 100,000 | 394-784 | 392-730 | too large | too large |

On a million records of 100 bytes. The first rows run while the servers still compile their code.

| Records per partition | `get` | `get` and `put` | `scan` of up to 100 |
|---|--:|--:|--:|
| 1, uniform | 3.4-5.5 | 6.9-13 | 3.2-5.7 |
| 1, skewed | 2.2-5.2 | 5.2-9.8 | 2.0-4.1 |
| 1,000, uniform | 1.5-2.1 | 4.3-4.8 | 1.5-2.0 |
| 1,000, skewed | 1.3-2.5 | 3.9-7.2 | 1.3-1.9 |
| 1,000,000, uniform | 1.0-1.7 | 3.8-8.0 | 1.3-2.2 |
| 1,000,000, skewed | 0.9-1.9 | 3.9-5.5 | 0.8-2.1 |

| Other calls | p50 ms |
|---|--:|
| get, stale | 0.5-0.9 |
| getCounter | 0.7-1.9 |
| fetchLatestPosition | 0.5-1.3 |
| addToCounter | 2.1-4.9 |
| delete | 2.2-3.9 |
| commitConditionally | 2.8-3.7 |
| beginTransaction, get, put and commit | 2.7-4.1 |
| get and put with an idempotency key | 3.2-6.0 |
| put and read it from the change feed | 4.4-5.8 |
| scanTable of a million records | 1,107-1,351 |

Loading through one client, with 16 concurrent transactions of 1,000 records, reaches 130,000 to 260,000 records/s.

On the same machine `get`, `put`, `delete`, `scan` and `status` take 0.8 to 1.7 s, almost all of it the start of the
JVM. The first successful run of each is slower, because it saves its classes in `class-archives`, beside the directory
of the jars, if that is writable.

`checkpoint` took 5.8 s and `log verify` 7.0 s on the data of `bench-api`.

## Expiry, counters, idempotency keys and deletions

`scripts/benchmark features --millis 500`, two shards, one call at a time, one run at a load average of about 30 on 32 CPUs. Each cell is
the median in milliseconds through Java / HTTP / Python. The small scale ran first, on colder servers, so its rows are the slower ones.

| Call | 400,000 records | 40 million records |
|---|--:|--:|
| put | 2.9 / 6.1 / 6.1 | 2.5 / 2.8 / 3.7 |
| put if a value matches | 3.5 / 7.0 / 8.1 | 2.7 / 3.0 / 5.6 |
| put with a time to live | 2.7 / 5.0 / 4.6 | 2.0 / 3.0 / 4.0 |
| put, and read until it has expired | 101.2 / 102.8 / 99.7 | 100.1 / 101.3 / 100.8 |
| add with a maximum | 3.0 / 3.5 / 4.5 | 2.1 / 3.3 / 3.8 |
| list 100 counters | 1.9 / 3.5 / 3.5 | 1.3 / 1.6 / 2.2 |
| put with a key and a result | 3.3 / 4.8 / 5.4 | 2.6 / 3.2 / 3.7 |
| repeat of a key | 1.3 / 2.8 / 2.8 | 1.0 / 1.7 / 1.7 |
| delete a key | 4.6 / 5.8 / 4.8 | 3.9 / 3.8 / 3.4 |
| delete 100 keys by prefix | 767.6 / 490.3 / 421.9 | 398.5 / 406.0 / 396.8 |
| delete a range of 100 | 6.1 / 5.1 / 4.8 | 3.9 / 4.3 / 3.7 |
| delete a range of 100000 | 532.7 / 279.0 / 372.0 | 295.7 / 219.7 / 312.3 |

No call depends on the size of the store, and a time to live, a maximum or a key adds at most a millisecond to a put. The wait for an expiry is
the sweeper's interval of 100 ms. Python has no conditional commit, so its row includes a read.

**The gap: 100 keys by prefix took 400 ms,** 160 times a put, because each of the 256 partitions of the keys had a transaction of its own.

| Option | Result |
|---|---|
| Run those transactions concurrently | Rejected: several could end with an unknown outcome, and the exception names one. |
| One transaction scans all 256 partitions | Rejected: a page of 2,048 keys leaves 8 for each scan, so a large deletion needs a request per 8 keys. |
| **One transaction scans 32 partitions** | 103 to 172 ms in a second run at a load average of 50 to 117, in which a put took 7 to 17 ms: 8 to 19 times a put. In a third, at about 30: 63 to 110 ms on the cold, small cluster, and 29 / 22 / 73 ms at 40 million records, beside puts of 4 to 7 ms. |

A range of 100,000 records goes at 340,000 a second in Java. Scan and commit alternate; overlapping them was not tried.

## 0.4.0 against 0.3.0

fc0512e1 and 3aa1c691 alternated on a quiet 32-core virtual machine, each with a default local cluster. There are two runs of each, because the first pair exceeded its time limit.
Each workload was measured for only 1 to 3 s on servers that were still compiling, so small differences mean nothing.

| Per second | 0.3.0 | 0.4.0 |
|---|---|---|
| `contended`, scale 0.02, 1,024 clients, 1,000 commits | 113, 119 | **89, 97** |
| `browse`, 1,000 commits | 13.1, 14.2 | 13.4, 13.4 |
| `inventory`, 1,000 commits | 80, 89 | 119, 100 |
| HTTP read, 1,000 requests | 21.7, 18.1 | 18.6, 18.9 |
| HTTP scan | 16.5, 16.3 | **12.9, 14.8** |
| HTTP commit | 36.1, 33.3 | 37.3, 36.4 |
| HTTP booking | 9.8, 8.2 | 20.9, 7.1 |
| YCSB A, 1,000 operations | 25.8, 27.3 | 32.7, 30.5 |
| YCSB C | 25.3, 26.9 | 40.1, 36.1 |
| YCSB E | 2.7, 4.3 | 4.0, 3.3 |
| Python on one key, 1 process, commits | 190, 161 | 326, 215 |
| 8 processes | 154, 154 | 217, 189 |
| 64 processes | 62, 72 | 182, 187 |

Over the 101 rows of `bench-api`, the geometric mean of the median latencies is 0.81 times that of 0.3.0. Three rows are over 10% slower: a put if a value matches (2.8 to 3.9 ms),
the deletion of 100 keys by prefix (35 to 46 ms) and a shuffled load of 30,000 records (392 to 456 ms). The short commands took 0.63 to 0.83 s before, and 0.68 to 0.96 s now.

**The gap of `contended` did not reproduce.** With 14 s of warm-up and 6 s of measurement, on a quiet machine and 1,024 connections, 0.3.0 committed 51,800, 62,400 and 55,000 a second, and feb95f25 62,800, 62,900 and 64,300.
A hot increment took 6.0 to 7.1 ms from its read to its commit, and now 5.3 to 5.4. The runs above were probably too short. Why their rates were higher was not traced.

On an overloaded machine, 32 Python processes on one key made 13 and 16 commits a second on 0.3.0, and now 18 and 34. Every process committed, and no call failed. That is too noisy to show more than the absence of a collapse.

**HTTP scans are not slower once they are compiled.** The two versions ran side by side, each with one gateway and one reader, and `wrk` scanned 100 records per request.

| 256 connections | 0.3.0 | 0.4.0 |
|---|--:|--:|
| Scans per second: the first 2 s, the next 2 s, and after 14 s | 2,200; 5,500; 15,900 | 2,700; 5,100; 16,500 |
| CPU per scan after 14 s, us: HTTP threads, gateway's loop, reader | 92, 19, 27 | 93, 16, 27 |

The rate grows sevenfold while the scan's code is compiled, which `onsale` does not prepare, and the table above fell into that time. With 16 connections, 0.4.0 scanned 3.5% less:
a lone scan costs the reader 8 us more, for the handoff to its store's thread. A third of the gateway's time is JSON.
