# trim-holds-exceed-storage-heap

Found by an independent tester (a model), [by reading](../../measurements/histories-after-speed-work.md). Shown in the simulator with a small limit, and not on real processes, where it takes hours.

**How it showed.** A reader that makes progress but never catches up held the log until 94% of the disks' capacity, and a backup's lease until 75%.
A storage node indexes each entry in 12 bytes of heap, so small entries on disks of a terabyte could exhaust the heap of all replicas.

**Cause.** Only named feeds and the standby had a bound, of 128 GiB per stripe.

**Fix.** `LogTrimmer` keeps at most 33,554,432 entries per stripe for readers and leases, which is the 384 MiB of index that the feeds' bound allows. The offsets of a gap do not count.
It counts entries and not bytes, because a backup of large entries may need more than 128 GiB, which costs little heap.

**Cost.** A reader that far behind loads a newer checkpoint, and a backup starts a new generation or fails.

**Tests.** `HeldEntryLimitScenarioTest`, and the mutants `hold-ignores-entry-limit` and `gap-counts-as-held-entries`.
