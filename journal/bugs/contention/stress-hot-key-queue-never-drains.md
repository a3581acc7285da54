# stress-hot-key-queue-never-drains

**Found by** an independent tester (a model), on real processes.

**Symptom.** 150 visits a second hold and release a seat, and each attempt works for 150 ms before its first read. After one second of calls with two attempts, the seat stayed queued, and 44 to 100% of the calls failed.

**Cause.** Only a holder that writes nothing dismisses the queue. A holder reads the newest snapshot, at which the previous holder has already released the seat, so each one writes.
The seat is free but reserved during almost all of a turn, so every arrival queues.

**Open; no fix was built.** A holder could read at the [first change](../../decisions/first-change.md) after its last attempt, find the seat held, and dismiss the others.
A holder that always writes would then lose its turn and its rank, so it must be able to run again in the same turn. Attempts must also be measured from the function's start, or a lease ends before a first read after 250 ms.

**Test.** `HotSeatRecoveryScenarioTest.drainsQueueAfterCallsWithTwoAttempts` is expected to fail, beside a control without the disturbance.
