# core-shard-without-reader-fills-other-shards

**Open.** Found by an independent tester (a model).

**How it showed.** While one shard had no reader, another one stopped evicting after one checkpoint, and refused all puts.

**Cause.** A generation of checkpoints starts only when every shard has completed the previous one, so later writes stay dirty.

**Fix.** None yet. A shard under memory pressure would have to write further slices within one generation, which changes rule 11.

**Test.** The expected failure `EvictableMemoryScenarioTest.evictsWhileOtherShardHasNoReader`, which passes if no reader is killed.
