# A replica owns its reserve

It replaces the sharing and the quota trials of [disk-space.md](disk-space.md).

## Problem

A replica planned with space that it did not hold. It polled the free space, divided it by a count that the layout servers derived from host names and boot ids, found quotas by trial
allocations, and converted free inodes into bytes. The trials made other writes fail, so those were retried for a second. Containers on one volume still hung, and any other program could take the
space that the next checkpoint needed. On separate machines, every commit was refused for 31 s because one stripe had received 18% more than the others and the checkpoints were late.

## Decision

1. Space is held in files (`FilePool`), allocated with `posix_fallocate`. Trimmed log files join them, and new log files come from them.
2. A write that lacks blocks, inodes or quota deletes one of those files and runs again (`ReserveFiles`). An [earlier prototype](../bugs/disk-space/containers-share-volume.md) was dropped because
   a release would have had to precede each group. It can follow the failed one instead, since a group is repeated whole and no fsync is.
3. With `log_capacity_mib`, the pool and the log have that size. By default the pool holds only the reserve: 96 MiB on an idle replica, or 64 MiB if it shares its file system.
4. Storage nodes with one host and device in the cluster file divide the unallocated space. A wrong count now only misleads the pace of the checkpoints.

## Defaults that were tried

| Default | Result |
|---|---|
| A fixed size, such as 1 GiB | Reasoned. Each test cluster would take 3 GiB, and a large one would be too small. |
| Allocate 7.5 checkpoints early, and know nothing of the neighbours | Built first. Three replicas got shares within 3 to 7% of each other. But it fills any smaller file system, and 18 replicas with 8 checkpoints each saw their capacity fall from 17 checkpoints to 6 within 4 s. The checkpoint rate then peaked at 8.6 times its mean. |
| **The reserve, and a share from the cluster file** | The scenarios on shared file systems pass with their former sizes. |

Four wrong guesses came before that. Smaller pool files, a smaller margin and fairer steps each changed little, and small blank files made log files that were half header. The false refusals came from a race:
the pool's task got the size of the log files from before a queued task that moved trimmed files into the pool. It counted them twice and deleted its reserve, just after each trim. A step with such a task before it
now only measures. Replicas that share a file system also delete their trimmed files at different moments, so the smallest capacity dips by up to a fifth for 0.2 s; the budget ignores a dip of under 0.8 s.

## A late checkpoint

A late writer used to speed up by 7% at the point where the disks were full. Each reader now forecasts the log's size at the next trim. From 90% of the capacity its slices are late, and from 93% to 100%
gateways refuse a rising share of the commits below `HIGH`. In the simulator's undisturbed runs the forecast peaks at 89%, in the first cycle.

| Rejected signal or response | Reason |
|---|---|
| The reported headroom | It shows a trim late. Just after one, the next half cycle seemed not to fit, and rates peaked at 2 to 6 times their mean. |
| The speedup at which the remaining slices fit | It has a pole at the end of every half cycle that is barely late: peaks of 1.8 to 3.7 times the mean. |
| Delaying commits at the gateway | Reasoned. 60,000 clients need a delay of over 240 ms before their rate falls, and that counts as a stalled gateway. |
| Letting `HIGH` use the deletes' reserve | Reasoned. An unpaced checkpoint takes that quarter of a checkpoint within seconds. |

## Unequal stripes

A gateway stages at one stripe, so unequal gateways fill the stripes unequally. The budget names the stripes with 3% less headroom than the median, and appenders move every second entry away from those.
Moving all of them would alternate between none and 1.5 times the load.

## Limits

- A program that takes each freed byte at once gains one pool file per write of the state file, because that file is replaced and not overwritten.
- Without a configured capacity, a quota is found 32 MiB before the disk counts as full, so the first trim under it comes after a short refusal.
- ZFS accepts the allocation without reserving anything. Neither it nor a Btrfs quota was run.
