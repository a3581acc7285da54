# slow-disks-repeat-epoch-changes

**Found by** a developer (a model), in the simulator only, when a test of [slow fsyncs](../failure-detection/core-slow-fsync-stops-commits.md) failed.

**How it showed.** Every write takes seconds, and the sequencer fails. Up to 14 epoch changes followed in three minutes, with hardly a commit between them.

**Cause.** The failover left out the slowest replica. The change that was to add it timed out in its seal, and continued as an outage, which left out the slowest again.

**Fix.** A planned change does not time out while a replica's disk is busy, for up to 10 s in each phase. It has just probed its members, so a cut link is unlikely to be the cause. Outages keep their timeouts.
With 16 latencies, the number of epoch changes fell from up to 14 to up to 5, and up to 3 while no write takes 10 s.

Letting an outage wait for members that had been left out did not help. Each new attempt needs new replies, so the joining replica itself was late.

**Test.** `MembershipScenarioTest.commitsBeforeAndAfterFailoverWhileEveryWriteTakesSeconds`. Its first version (slow-disk-test-weakened) had writes of up to 12 s, with which all disks count as hung at times, and it passed only by chance.
They now take up to 8 s and 9.8 s.

## all-disks-hang-at-times

**Open.** An independent tester (a model) of the tests pointed out that the first version had been left without a test. It fails with 6 of 10 seeds: commits take over 50 s, or the epoch changes more often.
Every replica then counts as failed at times, which exceeds the tolerance. A longer limit than 10 s would only move the boundary, and delay the replacement of every disk that really hangs.

A prototype let `MonitoredDisk` report a hang only after twice its longest recent task, and at least 10 s. With 20 seeds every commit then took at most 25 s, but three reached epoch 6 or 7, where the test allows 5.
It was not kept, because the test would still fail. The likely rest, not traced, is in `Reconfiguration`, whose waits are fixed multiples of 10 s.

**Tests.** `commitsBeforeAndAfterFailoverWhileAllDisksHangAtTimes` is the first version with 20 seeds, and is expected to fail. `recoversOnceAllDisksHaveStoppedHanging` checks that the cluster heals afterwards.
