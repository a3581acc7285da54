# log-failed-flush-trusted, log-damaged-progress-file-loses-commits, last-write-damage

Three reports of one mistake: start-up took whatever it could read at the end of the log for what had been stored.

| Name | Found by | How it showed |
|---|---|---|
| log-failed-flush-trusted | An independent tester (a model), log and disks | On a virtual disk with a write-back cache, `fdatasync` failed. The next incarnation read the entry from that cache, despite `O_DIRECT`, and the seal counted it. After a power loss, the acknowledged commit was gone. |
| log-damaged-progress-file-loses-commits | The same | One flipped bit in the progress file hid one in the last entry. With a truncated log and progress file, 80 of 100 commits were gone under a healthy `status`. |
| last-write-damage | [The project's records](../../decisions/storage-damage.md) | The progress file was synced up to 0.2 s after the acknowledgement, so after a power loss, damage to the last group passed for a torn write. |

## Cause

The records after the last durable summary could be acknowledged ones, torn ones, or ones whose fsync had failed. Start-up could
not tell, so it kept the intact ones and forgave the missing ones. Each half of that was one of the bugs.

## Options

| Option | Verdict |
|---|---|
| Copy those records to a new file at each start | Fixes the failed flush only, and needs free space at the start of a node whose disk may be full |
| Write them again in place at each start | After every power loss it would overwrite acknowledged blocks, which a second one can tear |
| One progress file with two blocks | Deleting or truncating that file loses both. The choice is then between a silent loss and a refusal after damage that must lose nothing. |
| Drop the start record whenever the progress file is unusable | A power loss that tears it on every replica would stop the cluster for good |
| **Sync the summary before the acknowledgement, in two files in turn** | Chosen |

## Fix

A group is written and synced, then its summary is written and synced, and only then is it acknowledged. So a record that no summary
counts was never acknowledged, and start-up ignores it. A counted record that is missing is damage. The two files alternate, so a
torn write leaves the previous summary; a pause copies the newest summary to the other file.

If one progress file is lost, it may have counted one more group. That group is written again in place and synced, and then counts.
If the file was torn, the group was never acknowledged and the rewrite risks nothing; otherwise the disk is a damaged one anyway. If
both are lost, the disk keeps its entries and loses its start records. Directories of versions 1 and 2 acknowledged records without
a durable summary, so their first start keeps every intact record. The storage format is version 3.

The model already assumed this behavior, and its mutants `MUTANT_RULE_3_TRUST_PAGE_CACHE` and `MUTANT_RULE_5_DAMAGE_IS_TORN_TAIL` are the
two bugs. It was the code that did not refine it. The wrong guess was that `O_DIRECT` reads the medium, and the simulator's disk made the
same one. Half of its failed fsyncs now leave the bytes readable on the device until a power loss.

**Elsewhere.** The `layout` and state files are written anew and synced at each start, before anything depends on them. Index files
are a checksummed cache.

## Damage to both the group and its summary

The first account said that this equals a power loss. That was wrong: the group is synced before its summary is written, so no power loss tears both. A check of the bytes after
the last summary came next. It missed a group whose record headers were all erased or overwritten, which an independent tester (a model) of the disks showed
(disks-overwritten-first-block-passes-tail-check). The second account called that undecidable, because a progress file that tears in an *idle* log leaves the same bytes.

That depended on how the idle log was written. Each progress file now has two copies in separate blocks. The write after a group replaces both, with one fsync, and a write in an idle log only
the first. So a power loss destroys a whole file only beside a complete group that no summary counts, and each group states its number of records. In any other case, a lost file removes
the start records. That replaced the search for traces of a group.

| Rejected | Why |
|---|---|
| Writing both files before each acknowledgement | A third fsync in a row for every commit |
| A third file for the idle writes, and one copy in each | One flipped bit in the older file would remove the start records |

## Cost

Each group takes two fsyncs in a row instead of one. [The measurements](../../measurements/correctness-costs.md) include it. The second copy adds a block to the second fsync, and was not measured.
A progress file that is deleted or wholly destroyed now makes its disk an old one. On more than F disks at once, the cluster then refuses, although it may have lost nothing.

## Tests

`ProgressTest`, and `DurabilityScenarioTest.countsNothingThatFailedFlushLeftInDeviceCache`, which failed in five of six cases without the fix. The tester's script gets a refusal on real processes, also with both copies overwritten.
