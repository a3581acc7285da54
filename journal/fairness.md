# Fairness on hot keys

Optimistic concurrency favours whoever is fastest. In `FairnessTest`, a client that thinks for 20 ms competes for one key
with ten that think for 0.5 ms. Without help it commits 0 times in 4 s.

## Design

After three lost attempts, a refusal by the sequencer's filter reserves what the record read, and younger writers are
refused until it passes or its time is over. Reasoned, not measured:

- **Age is the first snapshot.** It orders transactions with no clock. Together with priority and client id it is a
  strict order, so reservations cannot deadlock.
- **No queue per key.** Every loser retries and claims the key again, and the oldest wins. A queue would hand the key to
  transactions that have already given up.
- **Three losses, not one.** The retry of a hold usually finds the seat taken and writes nothing, so the filter never
  sees it again, and its reservation would block the seat until it expires.
- **Counters.** The filter cannot know whether a counter update commits. If it recorded these writes normally, failing
  purchases of a sold-out item would refuse the restocking transaction forever; if it ignored them, a transaction that
  reads a busy counter would pass and abort in the log forever. They go into a second table that refuses only a
  transaction that then gets a reservation.

## Results

The real filter with modelled clients in virtual time: 4 s, one key, a mean read-to-commit cycle of 3 ms (1,333 cycles).

| Clients | Commits, off | Per client, off | Commits, on | Per client, on |
|---|---|---|---|---|
| 3 | 1,371 | 447 to 473 | 1,363 | 449 to 464 |
| 10 | 1,430 | 133 to 165 | 1,330 | 132 to 134 |
| 100 | 1,452 | 8 to 27 | 1,327 | 13 to 14 |

Reservations cost up to 9% of a key's throughput, because the oldest client wins instead of the fastest. With them, the
slow client commits 36 times and each of the ten fast ones 105 or 106 times, so its turns cost the key another 18%. While
a key is reserved, the other writers retry with no position to wait for, which loads the gateways but not the log.
[hot-records.md](hot-records.md) has what that cost on a real cluster, and the backoff that followed.

## Reservations that blocked `onsale` on separate machines

With 24 gateways and two starved load generators, the hot p99 of `onsale` was 0.5 to 4 s while the cold p99 was near 100 ms.
The filter made 300 reservations a second, 70% of which expired, and they caused 40% of all refusals.

| At 174,000 commits/s, 48 gateways; one sample of 4 s each | Hot p99, ms | Refusals for a reservation, a second |
|---|---|---|
| As it was | 135 | not recorded |
| A reservation ends when another transaction writes its key | 162, 108 | 6,100, 2,700 |
| That, and eight losses instead of three | 82 | 150 |
| No reservations | 73 | 0 |

The first guess was the expiry: a hold that finds its seat taken ends without a write, and its reservation blocks the seat
after the release. Ending it then cut the expiries to 5-13% (35% in overload), but gained no latency that these samples show.

The cause was upstream. A retry waited at most 20 ms for the position that it had lost to, and there a release takes 20 to
60 ms. So it read the old value, lost the same conflict again, and had its three losses within one commit of the winner.
Up to 6,000 waits a second timed out. The timeout is now 100 ms, and in later runs at 116,000 and 250,000 commits/s none did.
It costs nothing unless the position is never reached, which needs a failover of an otherwise idle cluster. The threshold
stays at three, because a higher one would lengthen real starvation.
