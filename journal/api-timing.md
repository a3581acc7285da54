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
