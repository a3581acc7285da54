# table-scan-starves-while-deletes-lag

**Found by** an independent tester (a model) of reads. It is a regression of the fix of [expired-record-readable](bug-expired-record-readable.md).

**Symptom.** While holds kept expiring and slow disks delayed their deletes by over 4 s, `scanTable` timed out even with 60 s.

**Cause.** The gateway refuses a waiting scan after 3 s, and took a later bound for the client's repeat.

**Fix.** A repeat says how old its first copy is, so the bound stays the same at any gateway.

**The same mistake elsewhere, open.** A reader holds a partition scan or a read of many keys for 3 s, and its repeat takes a later bound too. It starves only while each single delete takes over 3 s, because the awaited records go first.
The same fix was not applied: a purchase whose read an outage delayed would get a hold that became overdue meanwhile, at a recent snapshot, and commit on it.

**Tests.** `ReaderCatchUpScenarioTest.scansTableWhileEachDeleteTakesSixSeconds`. `scansPartitionWhileEachDeleteTakesSixSeconds` is expected to fail.
