# readers-cut-off-replica-refuses-puts

Found by an independent tester (a model).

**How it showed.** A reader was cut off from the storage nodes while it was above its memory limit. The gateways refused its shard's puts for as long, although the other replica had memory again.

**Cause.** Without the log it saw no manifest and could not evict, and the gateways followed its report as long as it answered their polls.

**Fix.** A gateway ignores the memory report of a reader whose snapshot has not moved for a second while a newer one is known. A silent reader's slowdown ends after a second too, instead of five.

**Test.** `EvictableMemoryScenarioTest.acceptsPutsWhileReaderThatLacksMemoryIsCutOffFromLog`, and the mutant `stalled-reader-slows-puts`.

**Cost.** Like a restarted reader, it has to apply what was committed meanwhile. It needs one later entry to count as behind, such as the other replica's manifest.
