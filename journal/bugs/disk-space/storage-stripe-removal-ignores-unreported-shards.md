# storage-stripe-removal-ignores-unreported-shards

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** After a restart in which two readers were late, a stripe was removed although its data did not fit elsewhere, and all puts failed.

**Cause.** The needed space came from the shards that had reported to this incarnation of the layout server.

**Fix.** A removal waits until a serving reader of every shard has just reported its size.

**Test.** `StripeRemovalScenarioTest.keepsStripesWhileSizeOfShardIsUnknown`.

**Cost.** No stripe is removed while a shard has no reader.
