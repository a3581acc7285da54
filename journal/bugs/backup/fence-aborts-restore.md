# fence-aborts-restore

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** While an application sent five keyed purchases a second to the new, empty cluster, all of them refused, every `restore` failed with "a client has written".

**Cause.** Each refusal commits a [fence of its key](../requests/java-payment-repeat-not-held.md), and the restore's first record conflicts with any write.

**Fix.** After a conflict, `RestoreStart` checks that the change feed has no commit and that the digest is still 0, and sends the record again at a new snapshot. Plain retries would lose to a busy
application every time, so it reserves the partitions of all idempotency keys meanwhile. Replay's rule is unchanged, so the reservation affects only progress.

Exempting fences in replay would need new state in every checkpoint. Setting the restore's fence first and checking afterwards lets a crash hide live data.

**Cost.** Calls with a key wait for that turn, about 3 s at most.

**A gap.** If the log was trimmed during the restore's first pass, the feed could not show that only fences were written, and the restore failed as before. Ignoring the trim could overwrite
an acknowledged delete of an absent record. `WriteWatcher` now follows the feed during that pass, with a backup's lease on the unread entries. A lease at a fixed offset would block `checkpoint`,
and a second restore, for the whole pass. Like a backup's, the lease yields to nearly full disks and ends 2 s after its holder is paused or cut off. The restore then says that it must be run again, and has changed nothing.

**Tests.** `beginsWhileRefusedCallsFenceTheirIdempotencyKeys` and `leavesNoGapIfClientDeletesAbsentRecordFirst` in `RestoreFenceTest`.
`beginsAlthoughTrimFollowsFenceOfIdempotencyKey` and `failsIfTrimFollowsDeleteOfAbsentRecord` cover the trim.
