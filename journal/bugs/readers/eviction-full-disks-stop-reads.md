# eviction-full-disks-stop-reads

Found by an independent tester (a model).

**How it showed.** On disks so full that no checkpoint would end it, small deletes in many evicted partitions made those partitions unreadable, and `table drop` failed, until an operator ran `checkpoint`.

**Cause.** The deletes filled the memory with dirty partitions, and the others stayed deferred until a checkpoint. On such disks none was written, to leave their space to deletes.

**Fix.** Stalled writes start a checkpoint on full disks too, and every shard completes a generation that has begun. The reserve holds it, as it does the checkpoint that follows once the space for deletes is used.

**Test.** `ColdWriteScenarioTest.readsPartitionsAfterDeletesOnFullDisks`, and the mutant `full-disks-stall-deletes`.

**Cost.** Each such checkpoint rewrites all data. While another shard has no reader, full disks allow no revision, so the reads still wait then.
