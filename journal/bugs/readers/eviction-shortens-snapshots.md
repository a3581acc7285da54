# eviction-shortens-snapshots

**Open.** **Found by** a developer (a model), who built eviction.

**Symptom.** Near a reader's memory limit, an open transaction can get `SNAPSHOT_TOO_OLD` long before the 33 s that a snapshot otherwise lasts. Inserts alone suffice. The manual was changed to admit this, which is no fix.

**Cause.** The files hold only the newest version of a record. From 95% of its limit, a reader evicts recently written partitions too, and so ends all snapshots that precede their writes.

**Test.** `SnapshotEvictionScenarioTest.keepsSnapshotAtMemoryLimit` is expected to fail, with a snapshot that is 5 s old. Its control has ample memory.
