# operator-slow-member-not-drainable

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A replica whose fsyncs took 2 to 4 s stayed a member although a spare ran, and `drain` timed out waiting for it to catch up. Commits continued. Version 0.2.0 has it too.

**Cause.** A disk counted as hung only after one task of 10 s. `drain` first waited for full replication, which included the node that it was to remove.

**Fix.** A storage node reports its disk as slow after about five tasks of over 1 s. A spare that is not slow then replaces it, as it does a full one; without one it stays.
Lag would have been the wrong signal, because a replica under repair has it too. `drain` no longer waits for incomplete replicas if it removes all of them and f+1 others are complete.

**Tests.** `MembershipScenarioTest.replacesMemberWhoseDiskNeverCatchesUp` and `RedundancyTest`.
