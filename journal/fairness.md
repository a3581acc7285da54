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
