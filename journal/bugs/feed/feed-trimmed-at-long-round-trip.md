# feed-trimmed-at-long-round-trip

**Found** as a suspicion that checkpoints and trims overtake a feed at a round trip of 90 ms, and confirmed in the simulator. It was not run on real processes.

**Symptom.** Beside one writer of commits of 3.2 MB, a subscriber without prefetching read one commit in 6 s, and failed with `POSITION_TRIMMED` after 20 s. Commits of 400 KB passed. No change was skipped.

**Cause.** The gateway fetched every part as an ordinary entry, although it yields no change, and again with its record. A page ends with one storage reply, so a few parts or checkpoint chunks took three round trips.

**Fix.** A reader remembers the offsets of parts and chunks, and lists them among the no-ops of a `VerdictRange`.

**Cost.** About 64 bytes of heap per untrimmed part or chunk.

**Test.** `FeedCatchUpScenarioTest.staysAheadOfTrimsAtLongRoundTrip`.
