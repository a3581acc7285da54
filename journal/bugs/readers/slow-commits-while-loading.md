# slow-commits-while-loading

**Open. Found by** a developer (a model), in [the restarts at full size](../../measurements/full-size-0.5.0.md#what-stands-in-the-way).

**How it showed.** After a power loss of all servers, the first commit took 12 s, and 90% of the rate about 30 s.

**Cause.** A reader serves as soon as it has its conflict tables, and [loads its records meanwhile](../../decisions/file-loading.md). Until then, a read of a partition that is not loaded waits for the storage nodes, and the load takes CPU time from the requests.

**Why it stays.** Readers have no durable state, so the records must cross the network: 12 s for 1.5 GB on those machines. A local copy would need a new format, and a proof that it belongs to this log.

**Test.** `LazyLoadScenarioTest.commitsAsFastWhileReadersLoad` is expected to fail.
