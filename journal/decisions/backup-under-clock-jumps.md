# Restores to a time, and retention, under clock jumps

## The cut of `restore --time`

**Problem.** [The first fix](../bugs/backup/restore-time-stops-at-clock-jump.md) trusted only resets and the ends of generations, with a margin of 10 s.
So a restore still ended silently at a shorter jump, and at a jump without a reset that real time had passed. Found by reading; `TimeSearchTest` has both.

That fix assumed that a descending commit time proves nothing, because the batch may have been delayed. But each batch names the offset that its barrier round found.
If that offset is at or above the cut, the batch was stamped after the cut was in the log, and a lower time proves that the clocks went back.

| Option | Result |
|---|---|
| A smaller margin | Still blind to a jump without a reset. |
| Refuse at every descent | Refuses after every outage, and under any load with two gateways. |
| Refuse at a descent that the barrier offset proves, however small | Rounds read different replicas, so a skew of 1 ms would refuse almost every time under load. |
| **The same, above the 100 ms within which the barrier counts clocks as agreeing** | Chosen. It has no constant of its own. |

The search also starts in the oldest generation that has a later commit, because the clocks can pass one time in two generations.

**Cost.** Entries of formats 2 and 3 name no round, so a batch that was delayed by over 100 ms refuses a time near it. So does a first commit after the time
that arrived over 100 ms after the backup's last reading of the clocks and before its last position. Both refusals name the positions.

**Undetectable.** The times 90, 600, 700 come from correct clocks and idle periods, and also from clocks that were 500 ahead at the second commit only. No rule can tell equal logs apart.

## Retention

**Problem.** One commit with clocks a year ahead made all but the newest generation obsolete. A generation that began during the jump then stopped all deletions for a year.
One that began while the clocks were behind made its predecessor obsolete at once.

| Option | Result |
|---|---|
| Count only the running time of the backup, stored in the manifest | Needs no wall clock. But generations of earlier formats have no count, so an upgrade would double the space for a week. |
| **Also require that the manifest file is as old as the retention** | Chosen. A constant error of the host's clock cancels out. The wall clock is read once and then advanced by the monotonic clock, for a host that jumps together with the cluster. |

The newest generation that qualifies decides, so one with wrong times is deleted together with its successor. A copy of a series without its file times is kept for one more retention period.
