# fresh-snapshot-has-overdue-record

**Found by** an independent tester (a model), in a recorded history of real processes.

**Symptom.** After an outage, an HTTP read with the `atPosition` of a fresh read returned a record that had expired 3.4 s before that read.

**Cause.** The first read had other keys, so it needed no tick, and its snapshot kept an old log time. A position does not say when it was taken, so the second read accepted every record.

**Fix.** The first read of a `SnapshotClient` sets `coversAllRecords`. If its log time is over 1 s old, the gateway then awaits a tick unless every shard has reported, at that snapshot, that nothing is overdue.

**Rejected.** Refusing at the second read if the record expired late: a tick can be stamped in time and released late, so no later entry shows when the snapshot stopped being the newest.

**Cost.** One byte in each read of version 6. While log time lags by over 1 s and a record is due, every HTTP read but a stale one waits for a tick, and no longer only a read of that record.
While a shard has no reader, such reads add one tick per second to an idle log. A gateway of an earlier release ignores the field.

**Test.** `SharedSnapshotExpiryScenarioTest`.
