# replay-reader-restart-memory-full

**Found by** an independent tester (a model) of replay and the readers.

**Symptom.** The restart of one of two readers at 60% of their memory made their shard refuse every put for 58 s.

**Cause.** A snapshot's 60 s counted from its replay, so a restarted reader kept the tombstones of all deletes since the checkpoint, and reported that it was full.

**Fix.** A reader above its limit discards the snapshots from before it first served, and reports that it is full only once it has served and has freed them.
Discarding whenever a reader does not serve would be wrong: after an overload all replicas lag at once, and would lose snapshots that are in use.

**Cost.** A reader that is still loading refuses no puts, like one that is down.

**Test.** `FullMemoryScenarioTest.acceptsPutsWhileRestartedReaderHasReplayedOldDeletes`.
