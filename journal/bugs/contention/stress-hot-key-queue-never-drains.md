# stress-hot-key-queue-never-drains

**Found by** an independent tester (a model), on real processes.

**Symptom.** 150 visits a second hold and release a seat, and each attempt works for 150 ms before its first read. After one second of calls with two attempts, the seat stayed queued, and 44 to 100% of the calls failed.

**Cause.** Only a holder that writes nothing dismisses the queue. A holder reads the newest snapshot, at which the previous holder has already released the seat, so each one writes.
The seat is free but reserved during almost all of a turn, so every arrival queues.

A queue also formed for functions that always write. The turns serialized work that cannot conflict, so a key that commits 100 times a second without a queue committed 6 times with one.

**Fix.** If an attempt has spent more time before its first read than after it, its retry starts at once, and that read waits for the turn. A turn then lasts from the read to the commit, as the lease assumes. The holder also reads right after the previous holder's write, finds the seat held, and dismisses the others.
The cost is one more run of the function in a transaction that the queue refuses.

The proposed fix, a holder that reads at the [first change](../../decisions/first-change.md), was not built: it would help only functions that then write nothing.

**Test.** `HotSeatRecoveryScenarioTest`, with 150 and 500 ms of work, for seats and for a key that every visit writes. On real processes, the first case now has no failure and an empty queue, as has the one with a pause of all nodes.
