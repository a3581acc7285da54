# log-failed-flush-trusted, log-damaged-progress-file-loses-commits, last-write-damage

Three reports of one mistake: start-up took whatever it could read at the end of the log for what had been stored.

| Name | Found by | How it showed |
|---|---|---|
| log-failed-flush-trusted | An independent tester (a model), log and disks | On a virtual disk with a write-back cache, `fdatasync` failed. The next incarnation read the entry from that cache, despite `O_DIRECT`, and the seal counted it. After a power loss, the acknowledged commit was gone. |
| log-damaged-progress-file-loses-commits | The same | One flipped bit in the progress file hid one in the last entry. With a truncated log and progress file, 80 of 100 commits were gone under a healthy `status`. |
| last-write-damage | [The project's records](storage-damage.md) | The progress file was synced up to 0.2 s after the acknowledgement, so after a power loss, damage to the last group passed for a torn write. |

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

## What remains

The first account said that damage to both the last group and the progress file that counts it equals a power loss. That was wrong: the group is synced before
its summary is written, so no power loss tears both. An incomplete or unreadable group beside a lost progress file now removes the start records (`TailCheck`).

An independent tester (a model) of the disks showed that random bytes over all record headers pass too (disks-overwritten-first-block-passes-tail-check). That stays open: a recycled file holds
arbitrary bytes there, and no file records whether it was recycled.

So a group whose record headers are erased, all or from a block boundary between two records, still passes, if a crash precedes the next write and 0.2 s. That disk has the bytes of
one that never got the group, and whose progress file tore in an idle log. A power loss can do that to every replica, so it must not refuse. It loses a commit only on more than
F disks at once. A third copy would move that boundary by one more damaged block, for a third fsync per group. `countsAsOldDiskIfLastGroupIsZeroedAndItsOnlySummaryDamaged` is expected to fail.

## Cost

Each group takes two fsyncs in a row instead of one. [The measurements](correctness-costs.md) include it.

## Tests

`ProgressTest`, and `DurabilityScenarioTest.countsNothingThatFailedFlushLeftInDeviceCache`, which failed in five of six cases without the fix.
