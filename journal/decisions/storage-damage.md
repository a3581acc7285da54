# Telling damage from a torn write

## Problem

Testing with real disks found three ways in which format version 1 lost acknowledged commits.

1. After a failed fsync, the next incarnation synced again, which succeeded, and scanned the page cache. Linux had marked the
   unwritten pages clean, so a recovery counted copies that no device held.
2. The scan skipped a bad record whether it was torn or damaged. With tolerance 0, one flipped bit in the second of three
   commits made it a no-op, and `status` reported no problem. [The earlier entry](storage-recovery.md) had accepted that
   price, although the manual promised a refusal.
3. Each group continued in the last block of the previous one, so a torn block destroyed acknowledged records.

**Why the simulator missed them.** Its disk did model the failed fsync, but charged it to the budget of f bad disks, so the
false copy never mattered. That was the wrong guess: a failed fsync loses nothing that was acknowledged, and must be
survivable on every disk at once. Its power loss kept the old or the new sector, never garbage. It exceeded the tolerance
only with empty disks.

The options below were compared by reasoning.

## Failed fsync

| Option | Verdict |
|---|---|
| Rewrite the scanned tail and sync it | Rewrites acknowledged blocks, which is the third bug |
| `posix_fadvise(DONTNEED)` before the scan | Only advice, and needs native code. Added later, [beside `O_DIRECT`](#file-systems-that-ignore-o_direct). |
| Exit the process instead of restarting | The page cache outlives the process |
| **Sync, then scan with `O_DIRECT`** | Chosen. It costs one uncached read of at most two files per start. |

## File systems that ignore O_DIRECT

It was a wrong assumption that a file system either honours `O_DIRECT` or refuses it. ext4 with `data=journal` accepts the flag and uses the page
cache. On such a mount `scripts/device-damage-check` lost its commit: each scrub read the cache, and all three replicas were damaged in turn.

| Option | Verdict |
|---|---|
| A warning in the manual | The first answer, and no fix |
| Refuse the mount option | Misses `chattr +j`, encrypted files and compressed Btrfs extents, and stops clusters that version 1 ran |
| Refuse unless a test read shows in `/proc/self/io` | Also refuses kernels without I/O accounting, and network file systems |
| **Also evict the file with `posix_fadvise(DONTNEED)` before each read** | Chosen. Three system calls per read of the device, and none on the commit path. |

Linux keeps a page that is dirty or in the journal. Both are still to be written, so the cache then shows what the device will hold.
It also keeps a page that another program has mapped, and the advice does not reach a cache below the page cache: that of ZFS, which verifies its own
checksums, or of a hypervisor or a controller.

`scripts/write-error-check` passed on `data=journal` even without the eviction, because the journal held the block whose write in place had failed.

## Evidence that a record was durable

Protocol-aware recovery (Alagappan et al., FAST 2018) writes a persist record for each entry, apart from the entry, and
TigerBeetle a second copy of each header. Both put a second device write before each acknowledgement.

| Option | Verdict |
|---|---|
| A second header ring, in the same fsync | Two device writes per group. Unordered, so the last group stays ambiguous anyway. |
| "An intact record follows" | Wrong: the sectors of one group reach the device in any order |
| A clean-stop record | Says nothing after SIGKILL or a power loss |
| **Each group starts with a summary of the groups before it** | 80 bytes in a write that happens anyway. It misses the last group, and a truncation removes it. |
| **A progress file, written after the fsync and not awaited** | Closes both gaps for a crash of the process at once, and for a power loss after at most 0.2 s of idleness |

The last two are combined. Because a summary is only ever written after it became true, no order between the files matters,
and a stale or torn progress file only means less evidence. The same file carries the released offset.

What remains is undecidable on one node, as the paper proves: the last group before a power loss, damaged. The paper asks the
other replicas and waits if all are in doubt. Here a power loss of all nodes routinely tears the same entry on every replica,
and they must start unaided, so that group counts as torn.

## What a damaged disk proves

| Option | Verdict |
|---|---|
| Drop its start record | Two flipped bits in different entries would stop a cluster that has all its data |
| Name the lost offsets | Needs each header twice, and a fallback when both copies are in one bad range |
| **Report a bound: the highest offset in the first summary that counts the lost entry** | Chosen. The merge refuses only for an offset up to the bound that nobody holds. |

The bound can refuse needlessly only if more than f disks are damaged and a true hole lies below their bounds. Markers get the
coarse rule: if all markers of a no-op are lost, its discarded entry looks like a kept one, so no absent offset reveals the
loss. Summaries therefore count entries and markers separately.

A loss is not stored. The state file keeps the summary with the lost records counted, and the file gets no index, so each
start finds the loss again. The refusal thus survives restarts, and ends when the file is restored or a read error was transient.

## Torn blocks

Each group now starts a new block of 4 KiB. That wastes 2 KiB per group on average: little under load, but a lone commit of
300 bytes takes 4 KiB until the next trim. Alternating between two tail blocks would keep the log dense, at the price of a second
location per record. The device wrote whole blocks before too, so the bytes written per group do not grow.

## Checks

`scripts/write-error-check` gets real write errors from a loop device whose image has holes on a full tmpfs. Failing the whole
device would abort the ext4 journal instead, which hides the bug. Version 1 acknowledged the commit, and after the power
loss no reader could start.

## Rules of version 0.5.0

A role gives up an unreadable state or `layout` file in two cases:

- F+1 members of its groups run.
- F+1 members have reported their start records, and no later layout is known to F+1 layout servers and all but F of their spares, or to any other node of the role.

Without an `owner` file, the node starts again instead. Delete the unreadable file if the other members are intact.

- A [new file](storage-fsync.md#parameters-of-version-040) also begins at each start of a node, after its first repair in a stripe, and when a trim reaches the open file.
