# restore-evicts-admitted-read

**Found in** [the trial of eviction](../../measurements/eviction-trial.md), by listing the callers of everything that evicts. No release had it.

**How it showed.** A restarting reader answered that a present record is absent. The key had not been written since, so a transaction that relied on the answer would have found no conflict, and could have sold a seat twice.
It needs a restore, memory above 112.5% of the limit, and reads of more than 64 keys that become ready in one flush.

**Cause.** `ReadService.startRequests` submits the admitted reads in batches, and the store delivers its results after each. One result can end a scan of the restore, and `Evictor.handleRestoredBucket` then evicts at once, not in a timer's event.
The reads of the later batches had passed the check for residency but were in no queue yet, so nothing kept their partitions.

**State.** Fixed: those reads count as users of their partitions until all are submitted. Evicting in a later event would not do, because the eviction has to precede the bucket's deferred writes.

**Test.** `EvictionScenarioTest.keepsPartitionsOfAdmittedReadsWhileRestoreEvicts`, and the mutant `11-evict-partition-of-admitted-read`.
