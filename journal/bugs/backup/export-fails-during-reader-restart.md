# `export` failed while a shard's readers restarted

**Found by** an independent tester (a model), as an [untraced lead](../../measurements/attacks-on-memory-fixes.md).

**Symptom.** After a restart of all readers of a shard, `export` failed with `TIMEOUT`, in 2 of 4 repeats on a busy machine.

**Cause.** Each page had the default timeout of 10 s. In those runs the readers served after 12 s, and [a large shard](../../../README.md#outages) takes longer. The command has no option for that timeout.

**Fix.** A page waits for a minute, like a batch of `import`. If the restart has ended the snapshot, the export starts again from the log, as before.

**Cost.** An export from a cluster that is down fails after a minute instead of 10 s.

**Test.** `ExportOutageTest`.
