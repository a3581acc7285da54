# readers-silent-replica-hides-old-snapshot

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** While one reader of a shard was paused, every request at a discarded snapshot waited for its whole timeout, and got "no reader is serving". So its transaction started no new attempt.

**Cause.** The gateway asks the other replica, which may still have the snapshot. That call ended as `UNAVAILABLE`, which replaced the first answer.

**Fix.** The call keeps the first answer, and returns it if the other replica fails or has been silent for 1 s. The same holds for a loading reader's refusal, and for a comparison that lacks history.

Not asking a silent replica at all was rejected, because a pause of 60 ms would then end snapshots that it still has.

**Test.** `GatewayTest.reportsDiscardedSnapshotWhileOtherReplicaIsSilent`.
