# A trial of eviction

An independent tester read the code of [eviction](../decisions/eviction.md) for losses and wrong answers, and aimed two simulator scenarios at it. **No real cluster was run.**

## Finds

**One wrong answer,** [restore-evicts-admitted-read](../bugs/readers/restore-evicts-admitted-read.md). A reader restarts with 320 partitions, and gets 40 reads of present records every 0.1 ms until it has loaded them. All runs have one seed.

| Code | Memory limit | Replies, about | Result |
|---|--:|--:|---|
| Before the fix | 80 kB | 50,000 | All right |
| Before the fix | 40 kB | 47,000 | Some records absent |
| Before the fix | 20 kB | 36,000 | Some records absent: 6 with the mutant that undoes the fix |
| After the fix | 20 kB | not counted | All right |

Random faults had not found it. It needs more than one batch of reads in the very flush that ends a scan.

**One mutant was caught only by chance.** `11-evict-partition-of-waiting-read` needed an eviction step between two pages of one comparison, and survived after an unrelated change of the schedule.
`keepsPartitionOfQueuedScan` holds a scan in the queue with a congested connection, and asserts that a partition without a waiting read was evicted meanwhile.

## Read without a find

| Doubt | What prevents it |
|---|---|
| A delta omits an evicted change | Its base is the checkpoint that defines "clean". A rival manifest in any of its buckets ends the writer. |
| A deferred write is applied to files that include it | The bucket keeps its older files, and evicts nothing meanwhile. |
| `checkpoint` deletes those files | The failed lookup restarts the restore. |
| A late lookup revives a deleted record | A bucket with a running fetch evicts nothing, and records of a resident partition are ignored. |
| An old snapshot or a refresh misses an evicted version | Eviction raises the horizon to the partition's highest version, tombstones included. |
| A refresh misses a deferred write | It waits for those through its target. The reader's reply names a later snapshot, but the gateway uses the target. |
| A table scan skips a cold bucket | A page fixes its snapshot and its last bucket, and keeps its buckets in memory. |
| A cold record outlives its expiry, its pin or `reset-time` | Reads hide it by log time once it is loaded. A reset lowers the due times, and a pinned refresh waits for due partitions. |
| A purge removes a renewed record | It skips partitions that are not resident. |

## Changed tests

The diffs of nine test classes and of the `FULL_MEMORY` fault were read. The five classes that fill a reader keep their assertions, and now fill it with what cannot be evicted.
`RemedyScenarioTest` waits longer but needs three quiet checks instead of two. The checkpoint trace has another interval, and still asserts a batch between two records.

`SpaceLimitScenarioTest.overwritesRecordWhileOneReaderOfItsShardLacksMemory` no longer has a full reader. Its former failure remains for data that cannot be evicted, which the manual states.

## Not examined

- The find on real processes, and so how often it would have happened.
- Under load: kills during a backlog of cold writes, mass expiry, `reset-time`, and long scans. These were only read, so nothing is known about their delays.
- Eviction together with a standby, a restore of a backup or a change of the shard count.

No read checks residency when it runs, so any further gap between admission and execution would again give a wrong answer instead of an error.
