# operator-slow-member-not-drainable

**Open.** Found by an independent tester (a model), the operator's tools. A replica whose fsyncs take 2 to 4 s stays a member although a spare runs, and `drain` times out
waiting for that replica to catch up. Commits continue. Version 0.2.0 has it too.

**Cause.** A disk counts as hung only after one task of 10 s. `drain` first waits for full replication, which includes the node that it is to remove.

**Not attempted yet.** A replica that stays behind for long should count as unsuitable, like a full one, and `drain` should ignore the deficits of its own nodes.

**Test.** `MembershipScenarioTest.replacesMemberWhoseDiskNeverCatchesUp`, expected to fail.
