# Limits of the reservation queue

long-attempt-starvation, contention-limit-raised and hot-key-queue-refusals, from the project's own records.

## Long and large attempts

**How it showed.** An attempt of over 2 s, 4,096 reads or 128 ranges reserved nothing, and never committed on a hot key. A batch of `import` can be such an attempt.

**Fix.** A claim has all reads. Over 128 ranges become one enclosing range per partition, so the filter's search of a partition stays short.
An attempt of any length can hold a reservation, but one of over 2 s loses it to an arrival that it would delay by more than half of that one's timeout (`LongAttempts`).

**What remains.** An attempt can commit only if nobody writes its reads while it runs. If it is longer than the other writers can wait, either it or they must fail.
It does, unless its priority is higher. The queue sees only the timeout of one HTTP request, which is 3 s for Python, so Python writers end nearly every long attempt.

**A regression.** An independent tester (a model) found replay-stalled-long-holder-blocks-writers: an arrival expects a long attempt to end at its declared time,
but the lease lasts 1.5 times as long. So a holder that had crashed made writers fail with `OVERLOADED` until its lease ended. Now a waiter also ends the long attempts before it
once it has waited for half of its timeout. `ReservationTest.endsStalledLongAttemptBeforeWriterTimesOut` shows it.

**Cost.** Writers wait for a long attempt that they used to abort: in `long-attempts` the slowest takes 2.5 s instead of under 40 ms.
`ContentionScenarioTest.delaysNobodyForLongAttempts` required the starvation, so it became `delaysWritersForOneLongAttemptAndCommitsIt`. Its limit of 40 ms
holds for an attempt that exceeds the writers' timeout, in `StarvationScenarioTest.delaysNoBuyerForAttemptThatExceedsTheirTimeout`.
The sequencer indexes up to 20,000 reads of one claim in one step.

**Tests.** Those two, and in `StarvationScenarioTest` the ones on long attempts, thousands of keys and hundreds of ranges.

### Other keys, and long queues

**How it showed.** An independent tester (a model) of the clients found reservation-long-attempt-blocks-other-keys. A short job waited behind a report of 15 s, and the buyers of a key
that only the job read queued behind the job until they failed. By the code, an attempt of 2.5 s also starved in any queue of over 2.5 s: the waiter behind it
ended it after half of its timeout, however soon it would have finished.

**Fix.** A claim that arrives behind a long attempt is suspended: it keeps its rank, but is in no index, so nobody follows it. After half of its timeout a waiter ends only
attempts that are overdue or would outlast its deadline. The estimate includes long attempts, so a writer without time for both them and the queue is refused at once.
Ending the report for the buyers, as the tester proposed, would have let it starve for a key that it never touches.

**Cost.** A resumed claim precedes later holders, so its write can abort one. A claim that was already waiting when a long attempt came before it, by priority or by resuming, is not suspended.

**Tests.** In `ReservationTest`: `delaysNoWriterOfOtherKeyForWaiterOfLongAttempt`, `keepsLongAttemptWhoseFollowerHasTimeAfterLongQueue` and `refusesAtOnceIfQueueAndLongAttemptExceedLimitTogether`.

`ClientRequestFuzzTest` expected an empty queue 30 s after its last request, although it can claim attempts of 35 minutes. That held only if a later claim happened to end each.
It now releases the claims of over 15 s first.

### Attempts that an outage made long

The same tester found reservation-outage-counts-as-attempt: a read that had waited 4.5 s for a paused reader counted as the attempt's duration, so the queue refused the call with 5 s left.
A long claim without enough time is now dismissed, so it runs again and measures anew. A dismissal also forgets the duration of a lost turn. An attempt that really is so long
ends in `TIMEOUT` instead of an early `OVERLOADED`. `ReservationTest.dismissesLongAttemptThatHasNoTimeLeft` shows it.

### Why 40 ms cannot return

In `long-attempts` every transaction increments one key, and the slow one computes its write for 2.5 s after its read. If it commits, serializability in log order allows no
write of the key between that read and its record. A write that is acknowledged within those 2.5 s precedes the record in real time, so it cannot be ordered after it either.
Writers arrive 20 times a second, so one waits for nearly 2.5 s or fails. Either the attempt starves, against B11 and C29, or the limit of 40 ms, which no document promises, is missed. C30 says that writers wait.

The strictest limit is therefore the attempt plus the former 40 ms. `delaysWritersForOneLongAttemptAndCommitsIt` now has 2,540 ms instead of 2,700.
That first failed with 2,660 ms: the 50 waiting writers were dismissed together, and collided. Followers of a long attempt now count as starving, and take turns.
That sum would also allow a wait for an attempt that never commits. So `LongAttemptScenarioTest` runs the same shape with the former 40 ms for each writer, and exempts only the 2.5 s of an attempt that
commits and the wait for an earlier writer. It held for 60 seeds. The former limit holds without an exemption where the attempt gives way: in `StarvationScenarioTest.delaysNoBuyerForLongAttemptOfLowerPriority` and `delaysNoBuyerForAttemptThatExceedsTheirTimeout`.

By the same argument an attempt that outlasts the writers' timeout cannot commit unless they fail. `commitsLongAttemptForWhichBuyersCannotWait` is expected to fail.
The bound is half of the timeout, because a writer may have lost a quarter before it queues, and needs an eighth of slack and its own turn.

## Readers of a shared key

**How it showed.** Commit 87e3a9ef raised the limit of `letsReadersOfSharedKeyHoldItTogether` from 1,500 to 3,500 ms. Readers of 200 ms queued only after 12 losses or 2.5 s.

**Fix.** A transaction also starves after four lost attempts that ran for 500 ms together. The limit is 1,500 ms again, and the slowest reader takes 1,247 to 1,248 ms in four other seeds.
The time of the commits does not count, because [early queues harm fast transactions](../../decisions/fairness.md#seats-that-are-found-taken), whose commits are slow in an overload.

**Cost.** Slow transactions delay the writers of their keys more often.

## Refusals by the estimate

**How it showed.** A long queue refused `HIGH` transactions as `OVERLOADED`, which docs/client.md excludes. And in one real run, before a [later correction](../../decisions/fairness.md#later-corrections),
the estimate refused 2 of 600 buyers who had time.

**Fix.** The estimate refuses neither `HIGH` priority nor a transaction that has kept its rank, and ignores the turns of long attempts. A `HIGH` transaction
that the queue drops before its deadline asks again. `StarvationScenarioTest.refusesNoHighPriorityAsOverloaded` shows it.

**The false refusals are open.** They were first taken for history, but `best-available-recipe` on a new cluster with three busy CPUs had 1 to 79 in each of ten runs, five of them of
e921f39f, although no hold waited for over 6.8 s of its 10 s. The likely cause is that the first turns are slow, and the estimate extrapolates them.
`ReservationTest.refusesNobodyIfTurnsBecomeFaster` is expected to fail.

One change was tried: the estimate needs a margin of 2 until some reservation has really been in that queue for the limit. It passed that test and the contention scenarios.
Four real runs had no refusal, but the machine's load was lower. It refuses more transactions late at the start of an overload, and is not included.

**No estimate can fix it.** A queue that is too long must refuse at once (C30). In `refusesAtOnceIfTurnsStaySlow` an arrival finds 480 waiters after 20 turns of 25 ms, and must be refused.
`refusesNobodyIfTurnsBecomeFaster` is the same execution up to that arrival, which must be admitted. Any margin only exchanges false early refusals for late ones.
