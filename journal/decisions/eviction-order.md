# The order of eviction

## Problem

In `onsale`, the sections and the recent holds and payments are in use, while a third of the memory holds old orders that nobody reads. A limit of 77 to 84% of the data should need almost no lookups.
It needed up to 12,000 a second, and [the cluster collapsed](../bugs/readers/data-beyond-memory-collapses.md). There were four reasons:

- From 90% of the limit, the reference bits were ignored. Below it, every sweep of a bucket cleared them, and every lookup causes such a sweep.
- The only sign of a recent write was the horizon. Once one eviction had raised that, every clean partition counted as old.
- The tombstones of a minute count as used memory, and displaced live records.
- Evicting and loading one section of 500 seats costs as much as evicting a thousand orders, so the sections slowed the eviction of everything else.

## Rule

A read or write keeps its partition for an **age**, which falls quadratically from 60 s at 90% of the limit to 0 at 98% (`EvictionOrder`). The memory settles where the working set of that age fits.

- Writes are dated by their positions, and reads by two periods of reference bits. The first load of a partition is no use, so a flood of cold reads displaces only its own partitions.
- If the data exceeds the limit and the tombstones exceed an eighth of it ([1/64 in the measurements below](../bugs/readers/eviction-deletes-end-snapshots.md)), they go sooner than partitions, but not before 3 s. That ends their snapshots.
- While a checkpoint can free unread partitions, a read counts for 5 to 10 s. Above the limit it does not count, except up to 112.5% if an eighth of the limit is dirty and unread.

## Options

On 4 busy CPUs, with `--scale 0.05`, one run each:

| Option | Limit, MiB | Lookups/s |
|---|--:|---|
| `954a1de3` | 220 | 9,000 to 13,000 |
| Reference bits of 30 s at every pressure | 220 | 9,000 to 11,600. The wrong guess was that reads are the missing signal: the payments are written, and first read by their refund. |
| The same | 242 | Rising to 8,900, once the horizon was raised |
| An age for reads, writes and tombstones | 242 | 3,000, falling to 75 |

On 14 CPUs each of a 32-core host, two clusters at a time, with a limit of 1,100 MiB and `bench onsale --scale 0.25 --clients 15000 --connections 64 --rate 120000 --warm-up 20 --duration 40`. Every audit passed, and no call timed out.
The measurement starts 20 s after a bulk load that leaves the readers at 110%. All failed calls were in its first 15 s.

| Version | Failed calls/s | 1,000 commits/s | Lookups/s at the end |
|---|---|---|--:|
| `954a1de3` | 0, 7,561, 7,171 | 86, 84, 83 | 4,300 to 6,300 |
| The age alone, beside it | 63, 4,070, 0 | 87, 85, 90 | 5,000 to 5,500 |
| With sooner tombstones, and reads that count while unread partitions remain, on a later host | 4,926 in one run, and 0 in seven | 88, and 92 to 95 | 0 to 116 |

The target of no refusal in ten runs is missed. The run with refusals was the first, in which the host took eight times as much CPU time as in the others. In one more run, 322 refusals a second for 6 s were all retried successfully.
In these runs a read counted at any excess, which took random simulations to 136% of the limit. The bound of 112.5% came afterwards, and was not measured on this host. The highest sample of these runs was 111%.

At full size, with the age alone, one run committed 147,527/s of about 149,000, without a timeout and with 71 refusals/s. It had been 58,553 of 125,000.

## What remains

- A sweep above 95% visits every record of the partitions that stay, to count the dirty bytes.
- The slice of a full file takes up to a sixteenth of the limit, which briefly lowers the age.
