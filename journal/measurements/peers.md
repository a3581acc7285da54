# Comparing with other stores

A ratio is worth only as much as its denominator. The aim was to run the one `onsale` implementation, with its audit, on
Valkey, PostgreSQL and etcd, and to give each the cheapest protocol that still keeps a commit on two of three disks.
The runs [on separate machines](peers-on-separate-machines.md) have their own entry.

All figures here are single runs on a shared machine with a load average of 40 to 125 on 32 CPUs. They show causes, and
are no comparison of the stores. CPU time per commit moved less than throughput, so it decided most questions.

## Drivers

The usual drivers (Jedis, pgjdbc) block. Each connection is therefore a virtual thread that also serves as the
benchmark's event loop, so that a decision needs no thread hop. Asynchronous drivers were not tried.

That made hundreds of event loops where Sealstore has a few, and exposed a flaw in the benchmark. At the end of the
warm-up it reset the statistics, and then asked each loop in turn for another counter before it started the clock. On
etcd, with 768 loops that each block for up to seconds, the run appeared to hang. On a faster store it would have counted
the commits of that interval without its time. The one Valkey run from before the fix, 28,900 commits/s at scale 0.01,
is suspect for that reason. Now the loops are asked in parallel, the reset comes last, and each attempt is a task of its
own.

## PostgreSQL with one call per transaction

A stored procedure that knows about seats needs one round trip, but would be a second copy of the workload. Three
generic forms were considered, and only the last was built:

1. Read, then compare and write: two round trips for everything.
2. Cache the client's own writes: one round trip to pay, release and refund, but two for a hold, because a free seat has
   random padding that the client has never seen.
3. Let the operation state the leading bytes that it expects (`listExpectedPrefixes`). The client decides on those, and
   the function compares them and writes, or returns the real values, on which the client then declines.

The function reads without locks first, so a declined hold writes no WAL and waits for no standby. It then repeats each
comparison in the `UPDATE`, in key order, which excludes deadlocks. Compared with a specific procedure, it sends values
that a declined hold does not use.

Both PostgreSQL adapters use a plain `INSERT` for keys that were not read, since `ON CONFLICT` probes the index twice
(reasoned, not measured). Autovacuum and checkpoints are off during a comparison, which favors PostgreSQL. The script
reserves no huge pages, because that changes the whole machine; PostgreSQL uses them if they exist.

| Adapter | Scale | Commits/s | Server CPU per commit | Load time |
|---|---|---|---|---|
| Function | 0.01 | 12,300 | 619 us | 2 s |
| Function | 0.1 | 10,900 | 728 us | 17 s |
| SERIALIZABLE | 0.01 | 6,900 | 827 us | 6 s |
| SERIALIZABLE, 25% steal time | 0.1 | 4,300 | 1,406 us | 42 s |

## etcd

The first runs gave 480 to 630 commits/s at 5 to 8 ms of server CPU per commit, far too much for contention to explain.
The packaged version is 3.4.16. The guess, from memory of its design and without a profile, was that it copies its write
buffer for every read, and that loading had grown that buffer. `--backend-batch-limit 200` bounds the buffer. In
consecutive runs it took CPU per commit from 5,063 to 1,626 us and throughput from 630 to 1,427 commits/s. Version 3.5
was not obtainable on this machine, so the script prefers one that it finds on `PATH`. etcd loads about 40,000 records/s
here, which would be 100 s at scale 0.1.

## Keeping CPUs awake

Waking an idle virtual CPU is slow, so the script first had an option that ran an idle-priority busy loop on each CPU.
With scheduler autogroups such a loop competes on equal terms with servers in other process sessions. Even in a group of the
lowest weight, the loops lowered Sealstore's throughput by 30 to 45% on 8-core virtual machines. The commit "Remove the
busy loops from scripts/compare" removed the option.

## YCSB: a record per row, or per field

The first binding stored a row's ten fields in one value. An update changes one field, so it had to read the row, and the
most popular rows of the Zipfian distribution then allowed one commit per round trip. With a record per field, an update
is a write without a read and never conflicts, but a read is a scan of ten records. Both bindings ran at the same time on
two clusters, with 100,000 rows and 256 threads:

| Workload | Record per row | Record per field |
|---|---|---|
| A (half updates) | 4,600/s, update p99 1,650 ms | 23,900/s, update p99 48 ms |
| C (reads) | 51,700/s | 38,000/s |
| E (scans) | 11,600/s | 6,200/s |

A record per field was chosen: it loses a factor below two on reads, where the other loses five and has a latency of
seconds. The commit "Store each YCSB field as a record" replaced the first binding.

One partition for all rows would make scans trivial, but put every row on one shard. Partitions by the first two digits
of the key keep the order and spread the rows.

### Results of YCSB

`scripts/benchmark ycsb --records 500000 --duration 8`. One run of version 0.1.0 with 256 threads, ten fields of 100 bytes, and a local cluster with two gateways. The 32 CPUs were shared with other
work (load average 40 to 60), so these are lower bounds. No operation or check failed.

| Workload | Operations/s | p50 / p99 ms |
|---|--:|---|
| Load | 13,000 | insert 15.5 / 76.5 |
| A | 26,100 | read 5.1 / 36.2, update 7.0 / 36.9 |
| B | 24,400 | read 7.2 / 28.5, update 8.9 / 31.8 |
| C | 23,300 | read 6.9 / 34.6 |
| D | 16,600 | read 8.0 / 71.4, insert 9.7 / 84.7 |
| E | 3,900 | scan 43.9 / 198.5, insert 33.7 / 167.0 |
| F | 15,300 | read 6.0 / 30.5, read-modify-write 15.3 / 54.4 |
