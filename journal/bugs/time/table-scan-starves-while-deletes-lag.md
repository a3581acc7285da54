# table-scan-starves-while-deletes-lag

**Found by** an independent tester (a model) of reads. It is a regression of the fix of [expired-record-readable](expired-record-readable.md).

**Symptom.** While holds kept expiring and slow disks delayed their deletes by over 4 s, `scanTable` timed out even with 60 s.

**Cause.** The gateway refuses a waiting scan after 3 s, and took a later bound for the client's repeat.

**Fix.** A repeat says how old its first copy is, so the bound stays the same at any gateway.

**The same mistake elsewhere.** A reader holds a partition scan or a read of many keys for 3 s, and its repeat takes a later bound too. It starves only while each single delete takes over 3 s, because the awaited records go first.
The same fix is wrong there: a purchase whose read an outage delayed would get a hold that became overdue meanwhile, at a recent snapshot, and commit on it.

**Fix for read-only calls.** Only `runReadOnly`, and so every HTTP read, sends its age (`SnapshotSelector.callAgeMillis`). A reader still holds each copy for what is overdue at its arrival, and after 2 s only for what was so at the call's start.
Two simpler forms were rejected by reasoning. Using the age at once would let any scan that an outage has delayed return overdue holds, just before their deletes. Sending it with every untracked read would let a purchase add a conflict on such a hold and commit.

**Open.** A call that can write still starves. Each answer has a record that is overdue, and a commit at its recent snapshot is not checked. It would need a flag that makes the gateway check it, and would then conflict every time.

**Cost.** One byte in each read request of wire format 3. While deletes take over 2 s, a read-only call can return records that have become overdue since its start.

**Tests.** In `ReaderCatchUpScenarioTest`: `scansTableWhileEachDeleteTakesSixSeconds`, `scansPartitionWhileEachDeleteTakesSixSeconds` and the three after it. `scansPartitionInCallThatCanWriteWhileEachDeleteTakesSixSeconds` is expected to fail.

**Ended by** log time for slow deletes: no read waits for a purge. A read of an overdue record still waits for a tick, so it can time out while each tick takes 6 s. `ReaderCatchUpScenarioTest` keeps that case as expected failures, also for the read-only calls that completed in 0.3.0. See [the decision](../../decisions/log-time-in-gateways.md).
