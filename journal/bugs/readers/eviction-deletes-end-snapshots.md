# eviction-deletes-end-snapshots

**Narrowed**, and part of `eviction-shortens-snapshots` since. Found by an independent tester (a model).

**How it showed.** With data beyond memory, one delete of 3% of the limit ended all snapshots of the shard within 5 to 10 s.

**Cause.** [The order of eviction](../../decisions/eviction-order.md) discards tombstones early, because those of a minute displaced the records in use. It did so from 1/64 of the limit, where that frees almost nothing.

**Fix.** From an eighth of the limit. The reproduction's snapshot then still ended after 27 s, when the partition of a delete was evicted, because a moment above 95% or 100% allowed that.
Now a whole pass must have left the memory above 96%, or it must exceed 112.5%. The reproduction passes. Only it tests this second part.

**What remains.** Overwritten values may take half of the limit for 33 s. The same for tombstones is close to the version with the age alone, whose on-sale needed 5,000 lookups a second and had refusals.

**Test.** `SnapshotEvictionScenarioTest.keepsSnapshotAfterFewDeletesAtMemoryLimit`.

**Cost.** Tombstones can take an eighth of a full memory. The on-sale was not measured again with it.
