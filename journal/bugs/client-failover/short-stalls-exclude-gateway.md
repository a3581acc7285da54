# short-stalls-exclude-gateway

**Found by** running a simulator test with other seeds. `SplitCommitScenarioTest.uploadsOnceAndFeedsLargestCommitWhenRoundTripsAreLong` uploaded its commit twice with 1 of 400, because
the client's gateway had sent it away. The commit applied once.

**Cause.** The first guess was a part that had become a hole, but the failing run had none. A gateway's stall is the longest of those of its commits and of each shard's reads, and it excluded
itself after 0.5 s in which that was at least 0.2 s. With links of 20 to 60 ms, commits and reads each completed every 0.2 to 0.3 s, and were late in turn. A working gateway then excluded itself up to five times during 200 commits, in 4 of 8 seeds.

**Fix.** One stall must itself have lasted 0.5 s. A gateway that is really stalled is excluded at the same tick as before.

**Test.** `SlowNetworkScenarioTest.excludesNoGatewayWhoseReadsAndCommitsAreLateInTurn` has those four seeds, and passed with 20.
