# A retry on the write that it lost to

## Problem

At [full size](../measurements/separate-machines-0.4.0.md), 234,000 commits/s came with 117,000 conflicts/s, and 30,000 reservations caused 3.2 million of them in 150 s. The gateways were saturated, and each conflict cost them more round trips.

The simulator reproduces it with 20 seats, 920 visits per second and seat, three shards, and 12 gateways whose incoming messages wait for a delay that drifts (log-normal, median 25 ms, at most 120 ms).
It showed 0.67 conflicts per visit, against 0.63 on the machines. Counting the attempts of each visit divided them into three kinds:

1. **First conflicts, 0.4 per visit.** A seat is visibly free from its release until the winner's hold is applied, which takes about as long as it is then held. Everybody who reads it in that time tries.
2. **Repeats, 0.2 per visit.** A conflict returned the newest values. For a client behind a slow gateway, the winner had often released the seat by then, so it competed again, and lost again.
3. **Reservations.** Two thirds of them went to transactions that had lost once. They counted as starving because a queue or a failover had used a quarter of their timeout.

## Options

| Option | Result |
|---|---|
| Bound the share of time for which a key is reserved | Not built. It leaves the repeats, and needs state for idle keys. |
| A refused attempt waits at the gateway | Not built. It saves two round trips per refusal, which were a fifth of the conflicts. |
| A read waits for a write that has passed the filter | Not built. It hides the release as long as the hold, so the free share stays. Waiting only for contended writes would shorten it by about a quarter, by arithmetic. |
| **The conflict returns the values of the first change** | Chosen. |

The **first change** is the lowest snapshot at which one of the attempt's reads has been written. After a barrier, every later snapshot lies within the call, so a result without writes is strictly serializable there.
It is also what a lock would give: the buyer who queued behind the winner sees the hold. The models need no change, because a lagging reader could have served that snapshot.

A retry that writes on superseded values wastes its attempt. So a client stops asking after such a miss, for a number of conflicts that doubles each time. It never asks with a limit on attempts, or if its function takes a sixteenth of the timeout.
The snapshot is never below what the client had seen when it sent the commit, so it includes the client's own commits.

## Each change

One seed, 111,000 visits. The number of holds stayed at about 1,000.

| | Conflicts per visit | Calls to readers | Reservations | Refusals for them | p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 0.67 | 266,000 | 352 | 9,671 | 2,663 |
| A: a conflict reads only the keys that were read, not the new hold on another shard | 0.62 | 193,000 | 280 | 9,357 | 2,333 |
| A, and B: the time before the first conflict is no starvation | 0.62 | 192,000 | 286 | 7,526 | 2,419 |
| A, and C: the first change | 0.45 | 174,000 | 150 | 4,203 | 1,505 |
| A, B and C | 0.38 | 167,000 | 0 | 0 | 762 |

B alone gains nothing, because the delayed transaction then starves at its repeat. On 126 cores, with other changes, conflicts fell to 67,000/s at 242,000 commits/s, and reservations from 200 a second to 12 in 30 s.

## One slow booking server

In that run, the hot p99 was 1 to 3 s for 15 s after each of two faults, while the cold p99 was below 0.2 s. **The guess was hysteresis in the queue, and it was wrong:** killed readers and an outage of 3 s left nothing behind in the simulator.
The logs of all 24 generators showed that one had a latency of 2 to 10 s in exactly those periods. Its transactions starved at their first conflict, dropped the values that came with it, and reserved the seats for seconds.

Now a starving transaction first runs on superseded values, and queues only if it still writes. With one client in 23 getting its replies 2.6 s late:

| | Reservations | Refusals for them | Failed visits | Worst p99 of the other clients in a second |
|---|--:|--:|--:|--:|
| Before | 245 | 28,909 | 2,784 | 3,289 ms |
| After | 0 | 0 | 0 | 206 ms |

The search for the first change also gave up after 64 versions, which a hot seat has after 3 s. It now uses the undo log's jumps. The two were measured together.

## What remains

- First conflicts. Only a shorter way from a read to its commit's release would reduce them, and it would shorten the time for which a seat is held as well.
- A slow client that must write still gets its turn, and the others wait for it. That is the promise of no starvation.
- HTTP and Python get no values with a conflict, so their retries read the newest.
