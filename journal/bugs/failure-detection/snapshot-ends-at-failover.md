# snapshot-ends-at-failover

**Found in** the project's own records ([old snapshots](../../decisions/old-snapshots.md)).

**Symptom.** Under heavy writes, a transaction that spanned a failover got `SNAPSHOT_TOO_OLD` although the readers still had its snapshot.

**Cause.** The sequencer's filter predicts which records need a refresh. It starts empty in each epoch, and passes every resubmission, so such a record reached replay with a snapshot that the conflict table had evicted.

**Fix.** After that verdict the client has the readers validate its reads. If they are unchanged, it commits the same writes once more, under a new id and at the readers' snapshot, without running the function again.

Refreshing every snapshot of an earlier epoch was the first idea. It misses resubmissions, and would ask all shards about every open transaction right after a failover.

**Cost.** A barrier, a validation and a second record, only where the attempt failed before.

**Test.** `LongTransactionScenarioTest`. `CommitTest.keepsSnapshotButRenewsOriginOfLongTransaction` now also answers that validation.
