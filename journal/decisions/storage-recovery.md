# Log files that recover quickly and never lie

## Problem

A storage node reuses files ([why](storage-fsync.md)), so valid-looking old records lie behind the tail. It must open
15 GB in seconds, lose little to a flipped bit, and never let lost data pass for data that was never written. The
alternatives below were compared by reasoning; only the figures at the end were measured.

## Telling current records from stale ones

| Option | Why not |
|---|---|
| Zero a file before reuse | Doubles the bytes written forever. |
| The file's number in each record | Predictable, so a stored value could imitate a record for a scan that resynchronizes. Numbers can also repeat after a disk is rolled back. |
| A random salt in the file's header | One damaged header loses the whole file, and reuse needs a write as well as a rename. |
| **A random salt in the file's name** | Chosen. Reuse is one atomic rename, and the salt is also the pattern that a scan searches for after a bad record. |

Version 1 treated a torn tail and a damaged record alike, [which lost data](storage-damage.md). The scan skips to the next salt with a valid checksum. Keeping a record
that follows a torn one is safe, because a position has only one candidate entry. An incarnation never appends to an
earlier one's file, and fsyncs each file that it scans, since a killed process can leave records only in the page cache.

## Start-up

A finished file gets an index file. A footer would have to be located in a preallocated file, and would vanish with a
truncation; a separate file survives it and so proves it. It also solves a crash loop that appeared in the design: damage
in an undecided segment ends the incarnation, and the next one would load the same entry from the index and end too. The
node now deletes the index file first, which makes the next start scan that file and omit the record.

## What a loss does to the start record

Treating every loss as an old disk is safe for up to f disks. Beyond f, a recovery would silently turn acknowledged
entries into no-ops, although the nodes knew that files were gone. So the state file lists the log files, and a deleted or
truncated one removes start records, which makes such a recovery refuse. The first version removed all of them. That
would count a file of a long-repaired epoch as a new fault at the next restart, so now only the epochs in the file's index
are affected. A single damaged record keeps the start record: it cannot always be told from a torn write, which every
node has after a power loss, and two flipped bits in different entries should not stop a cluster that still has all its
data. The price is that the same record damaged on f+1 stopped nodes, and absent from the others, goes unnoticed.

The start record was first planned as a flag derived from the sealed epoch. The log model showed that a delayed seal
forges it on a wiped disk, so the state file keeps `(epoch, incarnation)` pairs.

## Trim offsets travel with their anchor

Layouts and releases carry a trim offset, and adopting it would be the simplest way for a new member to skip trimmed
entries. But they carry no anchor, so replacing the nodes one by one could leave a trimmed log that nobody can restore
from. A node therefore copies both from another storage node.

## Checks

A log of 15 million 1 KB entries (15 GB) reopened in 0.84 s with a warm page cache, in one run on a busy shared machine.
Its index files hold 24 bytes per entry, and the index in memory about 12.

The unit tests cut the power inside each of the first 200 fsyncs of a run with file switches, trims and reuse. Of eight
hand-made mutations of the storage code, seven failed a test at once. The survivor omitted the directory sync after
creating a log file. The test disk kept all or none of the unsynced names, which hid the ordering, but letting it keep any
subset was not enough: the cases seeded `java.util.Random` with consecutive small numbers, whose first draws are alike.
With `SplittableRandom`, three cases fail under that mutation.

## Two crash loops that a review by a model found

Neither could occur in the simulator, whose reads never fail and whose index files are smaller than its reserve.

- **A bad sector.** A failed read ended the incarnation, and the next one failed on the same sector, in the scrubber or
  in the start-up scan. A failed read is now repeated block by block, and a block that fails again reads as zeros, so
  the checksums decide what is lost. The state file is exempt: treating a transient error as a missing file would
  overwrite start records that no peer can supply.
- **A start on a full disk.** Start-up wrote the index of each scanned file. At 24 bytes per record, an index can exceed
  the 2 MiB reserve, so every start failed for lack of space and the node could not seal. The index is only a cache, and
  is now omitted while space is short.
