# clock-lost-stand-ins-stop-commits

**Found by** an independent tester (a model) of expiry. No release has it.

**How it showed.** At tolerance 0, two hosts with gateways and readers were down. A third gateway restarted, and then committed nothing.

**Cause.** The two hosts were the clocks that [stand in](cluster-time.md) for missing layout servers. Without them and without an earlier round, the replies bounded expiry times, but gave no log time.

**Fix.** The log time comes from the same bounds, which hold if any clock that answers is right. If those clocks disagree, commits have no time.

**Test.** `ClusterTimeScenarioTest.commitsAfterRestartAtToleranceZeroWhileTwoOtherHostsAreDown`.
