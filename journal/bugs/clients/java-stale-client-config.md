# java-stale-client-config

**Found by** an independent tester (a model) of the Java client.

**Symptom.** A client never used a gateway that was added between `ClientConfig.load` and `connect`, and hung when the others failed.

**Cause.** `ClusterFileWatcher` took the file's modification time at `connect`, but the contents came from `load`. It also stored a new time before the reload
had succeeded, so it never retried a transient failure.

**Fix.** The time is read with the contents, the first check runs at once, and a time counts only after its contents are in use.

**Cost.** An invalid file is parsed every second until it is repaired. The warning appears once.

**Test.** `ClusterFileWatcherTest`.
