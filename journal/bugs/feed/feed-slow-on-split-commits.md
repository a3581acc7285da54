# feed-slow-on-split-commits

**Found by** [the audit of 0.2.0](../../measurements/independent-audit-0.2.0.md#findings).

**Symptom.** Beside one split commit per second, a subscriber needed 80 to 100 s to make up a lag of 14 s.

**Cause.** `ChangePageRead` fetched one part of 128 KiB per round trip. In the simulator, 6.4 MB take 153 ms in unsplit commits and 368 ms in split ones.

**Fix.** With four parts in flight, which is the size of the largest unsplit commit, they take 218 ms. That was not measured on real processes.

**Test.** `FeedCatchUpScenarioTest.readsSplitCommitsAtLeastHalfAsFastAsUnsplitOnes`.
