# core-shard-without-reader-fills-other-shards

Found by an independent tester (a model).

**How it showed.** While one shard had no reader, another one stopped evicting after one checkpoint, and refused all puts.

**Cause.** A generation of checkpoints starts only when every shard has completed the previous one, so later writes stayed dirty. A shard whose readers load, or that is merely slower, had the same effect.

**Fix.** A shard that needs a checkpoint for its memory, and has completed its part of the generation, replaces its slices by **revisions** (rule 11). They need no new tables.

- A revision is exactly one above the slice that it replaces. With a higher number, it could win over a rewrite that has already freed its layers.
- A revision whose manifest follows the generation's completion does not count, because storage nodes delete the running uploads then.
- After a generation with revisions the next one starts at once, because a new standby copies every manifest of the newest generation, and the replaced files are gone.

**Options.** Starting the next generation without the missing shard needs new tables each time, keeps all of them until that shard returns, and lets it skip a full generation, and so an erasure.
It has the same race with the completion.

**Tests.** `EvictableMemoryScenarioTest.evictsWhileOtherShardHasNoReader`, two tests of `CheckpointCatalogTest`, `checkpoint_revision_model.pml`, and the mutants `late-revision-counts` and `revision-skips-number`.

**Cost.** Manifests and anchors with a revision need cluster version 6, so the bug remains until an upgrade is finished. Like the log, replaced revisions stay on the disks until the missing shard returns.
