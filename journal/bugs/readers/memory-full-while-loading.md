# memory-full-while-loading

Found by an independent tester (a model).

**How it showed.** Readers with small limits answered `MEMORY_FULL`, although all of their records could be evicted.

**Cause.** The only way to slow commits down was the cluster's slowdown, which a loading reader does not report, and which refuses at most 90% of all shards' commits.
So `MEMORY_FULL` also served as the hard stop: at once above 112.5% of the limit in a loading reader, and after 30 s in any other.

**Fix.** A reader tells the gateways which share of the puts into its own buckets to refuse as `OVERLOADED` (`ReaderProgress.slowdownPercent`). At 112.5% that is all of them, at any priority.
`MEMORY_FULL` now means only that unevictable data or counters exceed their limit, and the timer is gone. Other shards are no longer slowed down.

**Tests.** `EvictableMemoryScenarioTest.refusesPutsAsOverloadWhileLoadingReadersLackMemory`, and `MemoryPressureRunTest`, which accepts no `MEMORY_FULL`.

**Cost.** A gateway of the previous release lacks the field, so during a rolling upgrade it applies only the cluster's slowdown, which readers report below cluster version 6.
