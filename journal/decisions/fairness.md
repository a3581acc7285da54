# Fairness on hot keys

Optimistic concurrency favours whoever is fastest. In a model of the filter, a client that thinks for 20 ms competes for one key
with ten that think for 0.5 ms. Without help it commits 0 times in 4 s.

The current design is [the queue](#the-queue). The sections before it describe the first one, which ended with commit d287be34.

## First design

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

## The queue

On separate machines, `onsale` at 205,000 commits/s had 80,000 to 100,000 conflicts a second, half of them refusals for
4,400 reservations, of which 2,000 expired. The first design had four faults: a refusal for a reservation counted as a loss and so
caused the next reservation; nobody could release one; waiters polled with whole attempts; and a scan reserved its partition.

Now the client asks for a turn, and the sequencer answers when it has come ([protocol](../../docs/protocol.md#fairness)). The
answer leaves when the previous holder passes the filter, so it travels while that record is being written, and the next read is
already waiting at the reader. The filter itself creates nothing, and looks at no key while nothing is reserved.

`ContentionBenchmark` runs the shapes of `sealstore bench-contention` on the production roles in simulated time, one seed unless noted.

### Seats that are found taken

`hot-seats`: 3 ms per hop, 800 visits a second on each of ten seats, 4 s. With equal latencies no design reserved anything and
all had a p99 of 76 ms. The trouble appeared only once each attempt took a random extra of 20 ms on average.

| Design | Starving after | p99, ms | Reservations | Refusals for them |
|---|---|---|---|---|
| First design | 3 conflicts | 724 | 1,045 | 17,510 |
| No reservations | never | 272 | 0 | 0 |
| Queue; an unused turn dismisses the waiters that do not starve | 6 conflicts of either kind | 1,072, and 9% refused | 628 | 26,650 |
| That, counting only losses to writes and refusing only after four writes | 6 losses | 5,747 | 1,151 | 53,026 |
| | 250 ms | 9,978, and 22% failed | 1,443 | 35,290 |
| | 9, 12 or 16 losses | 272 | 0 | 0 |
| An unused turn dismisses all | 6 losses | 831 | 448 | 32,483 |
| | 250 ms | 6,763 | 1,162 | 97,481 |
| That, and dismissal resets starvation | 6 losses | 773 | 383 | 29,313 |
| | 250 ms | 969 | 470 | 35,805 |

The guess that a proper queue must beat polling was wrong: **the plain queue was the worst design, and metastable.** Waiting
makes transactions starve, each starving one gets a turn of its own only to find the seat taken, and meanwhile the seat stays free
and attracts more writers. A queue helps only transactions that will write whatever they read. So it has to be rare, and to dissolve
unless its holders keep writing. The threshold can be high, because it only starts a queue: later arrivals join at their first refusal.

The last step dismisses the waiters that do not starve after a write too, until four holders in a row have written. Runs of 3 s:

| p99, ms | 3 ms hops, 1 s timeout | 0.5 ms hops | `overloaded-key`, commits/s |
|---|---|---|---|
| First design | 630 | 1,211 | 158 |
| Queue without that step | 813 | 605 | 211 |
| With it, resetting the losses of all who are dismissed | 549 | 276 | 184, in 71 attempts each |
| With it, resetting only their clock | 549 | 276 | 211 |
| With it, resetting only those that starve (chosen) | 659 | 276 | 211 |

Resetting the clock is faster, but a slow transaction that only ever meets reservations would then never starve.

That version was still wrong, and only separate machines showed how much. In `onsale` at 250,000 commits/s, 1,000 grants a second
caused 68,000 refusals, against 11,500 in the first design. Hot commits fell from 4,075 to 2,202 a second, and the sequencer went from
42% to 85% busy. At 1,850 visits per second and seat, some request is always on its way when a holder leaves. It found the queue
empty and was granted, so one starving transaction started a chain without end. Now only a starving transaction is granted, and a
real conflict is reported as such, until four holders in a row have written. The two changes were measured together:

| `hot-seats`, 3 s | p99, ms | Holds a second | Reservations | Refusals for them |
|---|---|---|---|---|
| 0.5 ms hops, before | 276 | 469 | 341 | 16,288 |
| after | 231 | 644 | 9 | 122 |
| 3 ms hops and a timeout of 1 s, before | 659 | 112 | 410 | 24,655 |
| after | 335 | 130 | 201 | 2,191 |

The simulation had shown 48 refusals per reservation all along. It was read as the price of a reservation, and nobody asked why
there were 341.

### A key that everybody reads

Readers of 200 ms, ten writes a second. In order of arrival, each writer was followed by a turn of its own readers, which is two
seconds of turns per second: a p99 of 6.6 s within 10 s, against 3.3 s in version 0.1.0. A reader now joins the waiting readers. In
three runs of 20 s the p99 is 2.9 s for readers and 0.4 s for writers, against 4.8-5.6 s and 4.8-6.2 s in 0.1.0.

### Before and after

Version 0.1.0 and the queue on two local clusters at the same time, on a busy machine, 8 s each, before that last change. Other changes between the
versions make one uncontended client faster, so compare the shares.

| Shape | 0.1.0 | Queue |
|---|---|---|
| `overloaded-key`, share of the uncontended rate, three runs | 93%, 82%, 77% | 97%, 98%, 98% |
| its attempts per transaction | 11.2-11.6 | 1.5-1.7 |
| its failures | all at the deadline | 98-99% `OVERLOADED`, most of them at once |
| `slow-clients`, their share of the commits (5% of the load) | 1.8% | 3.6% |
| `single-attempts`, aborts without a write | 476 of 550 | 0 of 386 |
| `slow-scan`, p99 outside the range | 341 ms | 6 ms |
| `unused-reservation`, slowest writer | 1,548 ms | 7 ms |
| `long-attempts` (14 s), slowest writer | 2,035 ms | 10 ms |
| `best-available`, unlimited attempts | all 600, 14.1 attempts each | all 600, 12.7 attempts each |
| `best-available-recipe` | 13 of 600 | all 600, 2.3 attempts each |
| `shared-key`, p99 of readers and of writers | 2,855 and 3,336 ms | 2,859 and 410 ms |
| `hot-seats`, p99 and holds per second | 1,821 ms, 318 | 251 ms, 704 |

The costs: a slow transaction waits longer for help (the scanner of `slow-scan` takes 2.7 s instead of 1.0 s), and a single attempt
that meets a reservation learns its fate when the holder has finished (47 ms instead of 1 ms).

Not built: time slots from the sequencer, which need no message per turn but leave the key idle for every error in the estimate;
and a reason of its own for a refusal by a reservation, which programs that retry on `CONFLICT` would not know.

## Later corrections

In simulated time unless noted.

| Fault | Change | Before | After |
|---|---|---|---|
| A waiter was granted a turn, or refused, too late for its deadline | It leaves the queue an eighth of its timeout earlier | 3 of 667 failures timed out | 0 of 676; 0 of 46,000 on real processes |
| That left no time for an attempt of 180 ms in a queue of 750 ms | The limit leaves room for two of the slowest attempts | 0 of 42 slow transactions commit | 10 of 48, with a limit of half the timeout |
| A slow client in a closed loop lost twelve attempts in every transaction | A client that has needed a turn for a key starves at its next conflict there | 14 commits against 105-128 | Over a quarter of a fast client's |
| A holder that lost its attempt dismissed all waiters, whose last attempts collided | Only a holder that chose not to write dismisses them | 114 of 564 holds failed in one real run | None in six |
| The first turns of a burst are slow, so the estimate refused what had time | No refusal before 16 turns, and a turn counts at most four times the mean | Up to 98 of 590 holds refused, at a load of 60 | 2 of 600 at a load of 32, before the second change |

A fixed limit of half the timeout was tried first, and refused holds of `best-available-recipe` on a slow machine. A client's memory of a key
costs `hot-seats-short-timeout` 8% of its holds (617 to 568 a second), because its eight clients each run hundreds of transactions; when all of a client's
transactions used the memory, it was 11%. `hot-seats` is unchanged.

The unrelated p99 of 143 ms beside `best-available-recipe` is most likely its opening burst: 400 scans of 1,200 seats, in code that is not compiled yet, whose
replies share the gateways' connections to the readers. It was 108 ms in a new cluster's first run and 5 to 6 ms in the next two, and in a later run
the slow calls lay in the first 45 ms.

## A crowd behind slow holders

On [separate machines](../measurements/separate-machines-0.4.0.md), 25,000 reservations caused 1.6 million refusals, a third of them expired, and the queue took 45% of the sequencer's saturated loop.
The simulator shows the cause with 20 seats, 820 visits per second and seat, and a twelfth of the clients 400 ms slower than the others: 20 reservations a second, 90% of them expired, and 4,000 refusals.

- **A lease was too short.** A retry gets its values with the conflict, so its attempt took no time, and its claim got the minimum of 250 ms. A claim now has the longest recent attempt. Expiries fell to 10 to 45%.
- **Each refused transaction entered two sorted indexes,** once per key and partition, although it would never get a turn. It now follows the holder alone, outside the indexes. So it also no longer links the queues of adjacent seats.

Neither helps the fast clients' latency, which stays at one or two slow turns (p99 0.8 to 1.9 s, against 0.8 to 3.5 s), and holds fell from 125 to 60 a second, because slow turns now run to their end.
That is the price of giving a slow client its turn at all. A pause between two turns at one key would bound their share of its time. It was not built: it needs state for idle keys, and clients leave a slow gateway within seconds.

Most of those turns were later [avoided altogether](first-change.md).

## Parameters of version 0.4.0

These complete [the protocol](../../docs/protocol.md#fairness).

- A `ReserveRequest` is a long poll of at most 1 s.
- An attempt that appends no record sends `UnreserveRequest`. If it chose not to write, that dismisses the waiters that read what it claimed to write.
- A claim that waits only for writers joins an earlier one like it.
- Until four holders of a key in a row have written it, only starving transactions are granted it, each write dismisses the others, and a record with a real conflict gets that instead. Those others wait only for the holder, and block nobody.

A claim has all reads, with one enclosing range per partition if there are over 128. It has 32 of the writes, and the causes of earlier refusals.
A holder whose record is refused for an earlier one sends a new claim under the same id, and keeps its rank. A new claim ends those of its priority before it whose
attempts take over 2 s, as far as they would delay it by more than half of its timeout. From then on it ends those that are overdue or would outlast its deadline.
A claim that arrives behind such an attempt counts as starving, and blocks no later claim until that attempt has ended.

## Rules of version 0.5.0

1. A `ReserveRequest` queues a **claim**: the reads and writes of the last attempt. Claims are ordered by priority, and then by arrival.
2. A claim is granted when no earlier one reads what it writes, or writes what it reads.
3. A record that writes one of the holder's keys or into its ranges then gets a `CONFLICT` at position 0, unless it comes earlier in that order. Its client queues too.
4. The lease ends when the holder's record passes, when it sends `UnreserveRequest`, or after 1.5 times the attempt's duration plus 250 ms.
