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

## After expiry moved into replay

Ticks replaced the deletes, and the call's age went with them. That brought the bug back for every call: with slow fsyncs, `/v1/scan` failed 4 of 12 times, against 0 of 12 before.
The restated tests had delayed only purges, which no read awaits. An independent tester (a model) delayed the ticks, and four scenarios failed. There were three causes.

1. The gateway refuses a read after 3 s, and its repeat took a later `passed`. Now the refusal carries the time, and the repeat sends it back. A validation needs no field: it awaits its own `validUntil`, which every copy has.
2. One tick ran at a time, so a read waited for two. A further tick now starts after 500 ms.
3. The appender gave up a grant after at most 1.6 s, so a tick whose request took longer never got an offset. A tick now accepts its grant for 10 s, and later ticks replace a lost one.

I first fixed only cause 1, and all four scenarios still failed: they hit cause 3. With 2 and 3 fixed they passed without 1, so `finishesScanWhileEachFsyncTakesSeconds` covers that, with a mutant for each kind of request.

Rejected: a longer wait in the gateway. It needs no field, but any bound is again a cliff, and during an outage of the log the waiting reads would hold their share of the gateway's memory many times longer.

Calls that can write now finish too, because replay checks `validUntil` at their commit.

**Kept.** A table scan awaits a tick if a record of any table is overdue. Its snapshot may serve further tables and pages, whose records are unknown when it is chosen. That costs one tick's latency, and only while log time is over 1 s behind.
