# restart-replays-too-much

Found by a developer (a model) [at full size](../../measurements/full-size-0.5.0.md#what-stands-in-the-way). **It is open.**

**How it showed.** In the minute after a restart of all readers at peak load, the log that a second restart would replay reached 4.6 GB, against 0.6 to 1.6 GB otherwise. No answer is wrong, and no commit is refused for it.

In [the final audit](../../measurements/final-audit-0.5.0.md), one reader's restart did the same to its shard, in one run for over 150 s. The first commit after a power loss then came after 31 s.

**Cause.** A reader writes no checkpoint while it loads its records, and the next deltas are twice as large. A saturated reader also copies at a third of its usual rate.

**Options, all on paper.**

| Option | Why not |
|---|---|
| Write only the tables while loading | A restart replays from the tables that precede its oldest slice, so the distance stays. That would pass the test, and fix nothing. |
| Write the deltas of the buckets that are loaded | The base moves only with the last slice, and so still waits for the end of the load. The copy takes the store's thread and the links from that load, which prolongs `slow-commits-while-loading`. |
| Write deltas from the deferred writes, without their records | A file's index has each bucket's digest, which needs the overwritten values. It changes the format, and drops the check before a manifest of rule 11. |
| Refuse commits until the checkpoint is complete | It turns a longer second restart into a certain outage after the first. |

**Test.** `LazyLoadScenarioTest.startsCheckpointThatIsDueWhileReadersLoad` is expected to fail.
