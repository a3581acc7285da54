# Reader state: an off-heap multi-version store

## The problem

A commit of the `onsale` workload costs a reader about 3.5 writes and 4.5 point reads, on 4 to 40 million records.
Snapshots must stay readable for seconds, no operation may pause the event loop for long, and memory should stay
within 1.5 times the size of the keys and values.

The cost is memory latency. A C loop over 1 GiB on the test machine (an AMD EPYC virtual machine) measured:

| | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent random load | 505 ns | 312 ns |
| Independent random load | 18 ns | 9 ns |
| First access, per MiB | 0.7 ms | 3.3 ms |

A point operation needs one slot and one record. That is two dependent misses (620 ns) one at a time, and about five
cache lines (45 ns) if the misses of a batch overlap. So the design minimizes dependent misses and batches the rest.

## The design

- Records live in size-class slabs, with a 16-byte header, and are overwritten in place. An empty page can change its
  class, so a change of value sizes does not strand memory. See also [compaction](#compaction).
- A record with a sort key holds a 6-byte reference to its partition's header instead of the table and partition key.
- The old version moves to an undo log of 384 MiB. A reference into it needs no validity check: a snapshot at or
  above the horizon follows only references that are still valid. An insertion writes no undo entry.
- A hash index has 4,096 tables that grow separately, so a resize moves about 10,000 slots at 40 million records.
  The slots are sorted by hash. That gives a traversal order, (partition hash, key), that no resize or replica changes.
  Checkpoints and table scans resume by position in that order and hold no pointer between steps.
- Each partition with sort keys has a B+ tree of record addresses. Only an insertion, a purge or a change of size class
  touches it.

Rejected by reasoning, not built: objects on the heap (three or more per record for the collector to trace); one
ordered tree for everything (about five dependent misses per point read); a new block per version (an index update per
write, and compaction).

## Measurements

`RecordStoreBenchmark` uses uniformly random keys. The machine was shared and busy (load average 5 to 9), and the same
build varied by up to 2x between runs, so ranges cover all runs and small differences mean nothing.

```sh
mvn -q -Pquick -pl sealstore-transaction -am test-compile
java -Xmx512m -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED \
  -cp sealstore-protocol/target/classes:sealstore-transaction/target/classes:sealstore-transaction/target/test-classes:$HASH4J_JAR \
  io.sealstore.transaction.store.RecordStoreBenchmark 40000000
```

Nanoseconds per operation. "Single" is without the batched prefetch. The first four columns predate the undo log's
move to small pages, and its cost is not separated from the noise: the final runs are slower, and were not repeated
alternately. Huge pages were turned off with `PR_SET_THP_DISABLE`.

| | 4M (3 runs) | 4M, small pages (3) | 40M (1) | 40M, small pages (1) | 40M, final (3) | RocksDB 4M (1) | RocksDB 40M (1) |
|---|---|---|---|---|---|---|---|
| Read, batched | 200-390 | 337-396 | 285 | 448 | 312-428 | 8,320 | 19,026 |
| Read, single | 492-774 | 654-996 | 797 | 1,337 | 877-917 | 7,496 | 14,066 |
| Overwrite, batched | 255-376 | 288-476 | 319 | 581 | 390-452 | 3,421 | 4,088 |
| Overwrite, single | 655-865 | 1,011-1,241 | 867 | 1,487 | 991-1,076 | 4,023 | 4,468 |
| Insert or delete, no sort key | 212-662 | 372-408 | 554 | 392 | 435-797 | 1,093 | 1,266 |
| Load seats in order | 379-936 | 479-1,027 | 646 | 592 | 411-756 | 631 | 1,187 |
| Scan, per row | 69-87 | 57-80 | 79 | 117 | 107-128 | 623 | 985 |
| Random insert, 1M keys in one partition | 2,209-3,681 | 2,410-3,968 | 2,649 | 3,500 | 2,381-3,187 | 3,265 | 4,526 |
| Checkpoint traversal | 273-396 | 287-387 | 135 | 192 | 148-169 | | |
| Restore | 405-752 | 407-518 | 1,005 | 967 | 780-1,078 | | |

RocksDB is rocksdbjni 11.1.2 under the same benchmark with a quarter of the operations: no write-ahead log, no
compression, Bloom filters, a 3 GiB block cache (less than the 40M data set; the rest was in the page cache), write
batches and `multiGet` of 64, and no old versions. Its two background threads are not counted. A commit's eight
operations cost 2 to 3.5 us here and 45 to 80 us there. RocksDB's advantage, data larger than memory, is not worth that
factor; more shards add memory instead.

Memory after loading 40M records is 158 bytes per record, 1.38 times the keys and values, and the ratio is the same at
4M. A full undo log adds 0.09. A tombstone keeps its block until it is purged, so after 2M consecutive deletes the
total was 1.56. At 4M records the undo log can be almost as large as the keys and values.

What each technique gains by itself:

- **Batched prefetch: 2 to 3 times.** Java has no prefetch instruction, so a short loop loads the slots of 64 keys and
  a second loop their records. With 2,000 records, all in cache, an earlier build took 74 ns per read and 209 ns per
  overwrite, so the operations are still well above the 45 ns floor, partly in computation.
- **Huge pages: 1.6 to 1.8 times at 40M** (one run each), less at 4M. The first comparison, at 4M, showed almost
  nothing and nearly removed them. Their price was not expected: in this virtual machine the first access to a huge
  page pauses for 7 to 10 ms, probably because the hypervisor must back it. The undo log grows fastest and is written
  sequentially, so it now uses small pages. At 40M its p99.9 per 1,024 overwrites fell from 7.3 ms to 2.1-3.8 ms. Growth of
  the records still pauses once per 2 MiB, and page faults are about half of the restore time.
- **A small hash directory: up to 2 times on overwrites.** The first version had 16,384 tables with 16 bytes each, on
  the wrong guess that 256 KiB stays in the second-level cache. A profile put a tenth of the samples on that one load.
  In simultaneous runs at 4M, 4,096 tables took 241 ns per overwrite against 409 and 496; later runs of the large
  directory took 322 and 440, so the gain is smaller on average. The directory is now 32 KiB.
- **Digests.** Without any digest an overwrite took 231-250 ns, with one sum 255-376 ns, and with a sum per bucket
  407-430 ns. Nothing needed the sums per bucket, so they were removed.
- Loading the cache line after each home slot as well showed no difference beyond the noise. It stays because a probe
  that crosses a line is otherwise a dependent miss (reasoned).

## Second round

Under `onsale`, store writes were 21% of a reader's CPU. `ReplayBenchmark 2 2000 true` replays into a store as one of two
shards, at 1,050 to 1,290 ns per transaction, of which the store is about half. Builds alternated in one process as in
[conflict-table.md](conflict-table.md#second-round), on a machine with a load average of 25 to 85. The first five rows come
from shorter runs, whose noise is about 5%.

| Change, by itself | CPU time of replay and store | Kept |
|---|---|---|
| `sun.misc.Unsafe` instead of `MemorySegment`, so no bounds or liveness checks | -6.2, -3.7, -5.6% | No: it is deprecated for removal |
| Hash the overwritten value in place instead of copying it for the digest | -1.3, +4.0, -1.8% | |
| Take the key's hashes from the conflict section instead of hashing again | 0.0, +4.5, -2.8% | |
| Batches of 256 writes instead of 64 | -1.5, +5.7, -4.9% | |
| Prefetch 192 bytes of a record instead of 128 | +0.6, +6.4, -3.2% | |
| Copy values of up to 256 bytes word by word | +3.2, +6.0, +6.4% | |
| Reuse the block that the prefetch found instead of probing again | -6.1, -5.1, -5.9, -3.5% | Yes |

The second probe reads only cached lines, so its cost is probably its unpredictable length. The replay changes of the
same round took 7.1 to 8.8% off this benchmark before the last row.

**Scattered records.** The first measurements loaded each partition in order, which also lays its records out in order,
and that hid a dependent cache miss per row in scans and checkpoints. A leaf's records are now prefetched 16 at a time.
`RecordStoreBenchmark 2000000`, three simultaneous pairs:

| | Before | After |
|---|---|---|
| Scan of 500 rows that were inserted at random | 174, 177, 176 us | 60, 60, 61 us |
| Scan of one such row | 3.8, 4.0, 3.6 us | 3.5, 3.8, 3.8 us |
| Scan of 500 rows that were inserted in order | 33, 25, 33 us | 36, 45, 29 us |
| Checkpoint traversal, per record | 471, 447, 578 ns | 451, 506, 444 ns |

Rows in order may have become somewhat slower; the runs are too noisy to tell.

## Third round

A reader's process used 2.1 to 2.8 times its keys and values, and a restore at 40M records ran at 0.8M records/s where the
processor benchmark had promised 1.2 to 1.9M. This round profiled a real cluster of two shards. Single gains come from
builds that alternate in one process, at a load average of 30 to 50.

**A restore was quadratic.** A quarter of its samples were in the hash index's probe loop. A checkpoint lists partitions in
hash order, and a table's home slots are monotonic in the hash. So all entries of a table that was still small had their
homes in its first slots, and each insertion walked past all earlier ones. With 2M records a table has too few partitions
for that to show. A table now starts with room for as many entries as its predecessor has, and the loop left the profile.

**Page faults** were half of a reader's CPU during a load. Another thread now asks the kernel to populate the next 32 MiB
chunk. That changes no byte, so the store stays deterministic, and the simulator drops those tasks. During a load the
reader's thread went from 45-51% of a core in the kernel to 9-14%, and the other thread took 50%. The undo log could then
move to huge pages as well (+1.3, -1.8, -3.3 and +0.2%, so within the noise), which removed an option.

**Restored chunks did not die.** The heap grew to 1.3 GB in a restore, and young collections freed nothing and paused for
200 to 600 ms. One object per chunk is created when the manifest arrives, and is promoted while it waits. When its bytes arrive, this
old object refers to them, and it still does as garbage, until the next marking. Clearing the field after use fixes that. For a
similar reason a reader that catches up now reads 4 MiB ahead instead of 64.

**Where the memory went**, for 20M records and 2.27 GB of keys and values, after a run:

| MB | Before | After |
|---|--:|--:|
| Records, tombstones and indexes | 3,235 | 2,830-2,900 |
| Undo log and free blocks | 480 | 490-550 |
| Heap: replay tables, young generation, garbage | 1,340 | 650-720 |
| The rest of the JVM | 180 | 160 |

Fragmentation in `malloc` and network buffers played no part. A local reader's initial heap was 1,152 MiB, and G1 lets
garbage fill whatever it has. Sharing the key prefix took a loaded store from 1.37 to 1.21 times its keys and values. It has
a price: an exact lookup must also compare the prefix in the partition's header, which is 8 to 9% of replay and store.
Trusting the 64-bit partition hash instead would avoid that, but a collision would then give a wrong answer. Memory is what
limits a shard, so the prefix stays shared.

Removing parts of the work from `ReplayBenchmark 2 2000 true`, at about 850 ns per transaction, shows what is left:

| Without | CPU time |
|---|---|
| The digest | -8 to -10% |
| The comparison of prefixes | -8 to -9% |
| The overwrite of seats, with undo log and digest, but with their lookup | -13 to -17% |
| The records without a sort key, which are mostly inserted, deleted and purged | -23 to -32% |

| Change, by itself | CPU time of replay and store | Kept |
|---|---|---|
| Prefetch 128 bytes at the home slot of an absent key | -6.8% while inserting, otherwise -0.1 to -0.7% | Yes |
| Compare keys of 8 to 32 bytes without a loop | +1.3, +4.1, +1.7, +2.5% | |
| Batches of 256 writes instead of 64 | -3.0, -3.4, -1.3, -0.5% | No: hardly above the noise, and most entries are smaller |
| Insert into a hash table in one pass, after checking its last slots | The insertion grew from 9% to 19% of a load's profile | No: the check is a cache miss |

**The whole round, on an idle machine.** [Another entry](../measurements/one-host-before-0.4.0.md#readers) has the method and the new figures.
The commit before the round (dd4ba8f) ran alternately for the restarts, and once for the rest. The newer commit also has other
changes, among them a young generation of 320 MB instead of 128, which adds about 200 MB to the table above.

| | Before | After |
|---|---|---|
| Restore of 20M records | 15.0, 13.9, 13.2 s | 8.8, 8.0, 8.6 s |
| Replay after it | 694k, 661k, 696k transactions/s | 663k, 758k, 696k |
| Process after the restart | 5.4 to 5.5 GB | 4.3 GB |
| Commits/s at 4M and at 40M records | 286k, 231k | 308k, 297k |
| Catch-up from 5M behind | 680k/s | 709k/s |
| Load of 36M records | 17.4 s | 18.5 s |

So restore and memory gained, and the load and the catch-up did not. The 36 to 44% of conflict replay are about a tenth of a
reader's work per transaction, and the shared prefix spends most of that. The populating thread did not help the load there,
probably because that machine's memory had been touched before. **Two targets are missed:** catch-up is 2.6 times the
append rate instead of 3 when the cluster runs at its peak, and the process is 1.65 times its data with one shard and 1.94
with two, instead of 1.5. By these two runs, about 1.4 GB per reader do not depend on the data: undo log, tombstones, replay tables, young
generation and JVM. Not tried: skipping the undo log while a reader is far behind, and a smaller undo log for small shards.

## Fourth round: cold caches

On separate machines at 227,000 commits/s, a write cost 0.8 us and a point read 1.3 us, several times the figures above. A
busy reader applies a few hundred writes and then serves sockets, so even its small tables have left the cache.
`ColdStoreBenchmark` reproduces that: a third of 40M records, entries of 250 commits, and 30,000 random accesses between them. Builds
alternated every ten entries in one process, at a load average of 25 to 50. The table has the median ratio of 150 pairs; two copies of one
build differ by up to 3%.

| Change, by itself | Write | Read | Kept |
|---|---|---|---|
| Totals per bucket in one array, updated 256 changes at a time | -12% | 0 | Yes |
| One directory for both indexes, and each stage of the prefetch as a loop of loads alone | -14% | -22% | Yes |
| Hash tables at most 5/8 full instead of 3/4, for about 2.5 bytes more per record | -4% | -5% | Yes |
| The searches for 32 jumps of the undo log in lockstep | -7% | 0 | Yes |
| Locators of reads straight from the key | 0 | -3% | Yes |
| Masking addresses, so that the compiler could drop bounds checks | -1% | +1% | |
| No reference stores into old objects, whose G1 barrier has a fence: by comparing first, or by allocating | -1%, 0 | not changed, +4 to +9% | |
| Merging a bucket's consecutive changes | +1% | +2% | |
| Prefetching 32 bytes of slots instead of 64 | +2% | +5% | |
| Prefetching a table's entry count for an insertion | 0 | +5% | |
| Batches of 256 writes | +1% | -2% | |
| **All that were kept** | **-29%** | **-25%** | |

The old prefetch loops looked like independent loads, but each had an unpredictable choice of index and two dozen
instructions, so few misses overlapped. The fence was a wrong guess. The goal was half, and **it is missed**: the three stages of misses are
now 29% of a write and 53% of a read, the digest is 8%, the jumps are 7%, and the rest is spread thinly. Guessing that the next sort key's record is the next block would
save about half of the slots' misses, an estimated 10% of a read, and was not built.

The same harness around `Replayer` alone, with snapshots 15,000 transactions old:

| Change, by itself | Time per record | Kept |
|---|---|---|
| [Large generations of slots](old-snapshots.md#outcomes) | -4% | Yes |
| Prefetching the chain heads of the sort keys | -7 to -11% | Yes |
| Interleaving the chain heads of 2 or 4 generations, so that they share cache lines | +2%, -3% | |

## A parallel apply, against two shards

A throw-away benchmark decided each entry of 128 transactions on one thread, split its mutations by partition hash between
two stores, applied one half on a second thread, and waited for it, because reads are answered between entries. The modes
alternated every 500 entries. Nanoseconds per transaction, three runs, on the same busy machine:

| | Elapsed, median entry | CPU, all threads |
|---|---|---|
| One thread | 1,803-1,901 | 1,882-2,021 |
| Two threads that spin | 1,634-1,650 | 3,482-5,291 |
| Two threads that park | 2,238-2,629 | 2,695-3,328 |
| Two shards (one measured, CPU doubled) | 1,250-1,335 | 2,698-2,878 |

Spinning gains 9 to 13% for a whole core, and parking loses, although less on a machine with idle cores (reasoned). Two
shards gain 30%, although each repeats the verdicts, and they also split reads, sockets and checkpoints, which the second
thread does not. Overlapping the next entry's verdicts with the writes was not tried. The reader stays single-threaded.

## The memory limit

A shard that outgrew its readers' memory made them exit at every start, and nothing refused writes. Aborting transactions
in replay was rejected: readers differ in memory and in when they purge tombstones, so their verdicts would differ. Instead
a reader reports that it is above its limit, and gateways refuse new puts into its buckets before the log. Resubmissions
pass, because only the log knows their outcome. The report takes up to one 20 ms poll, which the margin covers.

The limit counts allocated blocks. Mapped pages would bound memory more exactly, but random deletes almost never empty a
page, so deleting would not end the refusal. One full replica is enough to refuse, because the alternative is to lose it;
its report expires after 5 s of silence, so a dead reader blocks nothing. The default, 70% of memory minus 2 GiB, is
reasoned from the heap, the undo log and the socket buffers, and was not tested against the kernel's limit.

## Compaction

Values that changed size left 1,555 MiB held for 22 MiB of records: one surviving record keeps a whole page in its class,
and neither the limit nor `status` counted it.

- Records now have pages of their own, so every block of a page can be identified and moved: a record is referred to only
  by one hash slot and one path of a tree. A sweep over the indexes could move tree nodes too, but costs a pass over all records for
  each round. Partition headers cannot move at all, because every record of the partition refers to them. Neither changes with value sizes.
- The compactor empties the sparsest page of the class with the most free blocks, while those exceed an eighth of the
  records. Only the excess counts towards the limit. Counting all free blocks would keep a reader full after deletes that free
  less than the compactor tolerates.
- Records, indexes and the undo log share one pool of pages, and excess pages go back to the operating system.

Up to one page per size class, about 130 MiB in all, stays partly empty and uncounted.

## A bug that the model test missed

Random operations against sorted maps passed at once. A test that inserts 30,000 keys in descending order did not: a
split divided a node before inserting, which left a node of three entries full again. The tree's height grew with every
few insertions until it overflowed its 8 bits. Only the tiny test nodes were affected, but the simulator uses those. A
split now balances the nodes including the new entry.

## Snapshots and table scans

The byte bound of this section has since [become larger](old-snapshots.md).

A snapshot is readable for 60 s, or until the undo log is full. At an estimated 310 bytes per commit that is 1.3 million
commits, or 5 s at 250,000 commits/s on one shard. The time limit exists because scans step over tombstones, which
would otherwise stay for hours on an idle cluster.

Each page of a table scan renews its snapshot's 60 s, but not the byte bound. So an export must finish before its shard
has taken about 1.3 million commits, and otherwise fails with `SNAPSHOT_TOO_OLD`, never with mixed data. At an assumed
500,000 rows/s, 30 million records on one shard tolerate 20,000 commits/s. Eight shards, read in parallel, have eight
times the undo log and an eighth of the rows each, which covers the peak. Letting an export grow the undo log was
rejected, because a slow client could then exhaust a reader's memory.

A review by a model found that the renewal reaches only the replica that serves the page. After 60 s the other replica had
discarded the snapshot, and the first page that the gateway sent there ended the export, even at a low write rate. The
gateway now tries every serving replica before it reports `SNAPSHOT_TOO_OLD`.

## Comparing readers

Once a second a reader compares its digests at one offset with the other replicas of its shard and with two readers of
other shards. Two details came from thinking through two replicas. A reader with other verdicts has no vote on records,
or it would force its correct replica to reload too. And in a tie the reader tells the other to reload as well;
otherwise the correct one could always be first, and reload forever. The comparison detects a divergence within about a
second, and does not prevent answers or a checkpoint from the diverged state meanwhile. A value that is corrupted in
memory changes the digest only when it is overwritten or deleted.

## Verdicts alone in version 0.1.0

Verdicts alone, without records, take 280 to 380 ns per transaction on one core of a busy machine, and 470 to 580 ns if
snapshots are 50,000 transactions old (`ReplayBenchmark 4 2000 false` and `4 50000 false`, three passes after the first).

## Details that the manual omits

- Old versions may always take 384 MiB or half the reader's memory limit, whichever is less.
- A reader stops if its unevictable records outgrow its machine or container. With several readers there, one above its equal share stops once less than 512 MiB is available. One that does run out of memory exits.
