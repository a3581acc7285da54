# clock-suspended-host-expires-holds-early

**Found by** an independent tester (a model) of expiry.

**How it showed.** At tolerance 0, the one host with a gateway node and a reader node was suspended for 20 s. A hold of 20 s then expired after 1.2 s, although the layout server's clock was right.

**Cause.** With all disks on one host, every node's default failure domain was its id. The two stopped processes were thus two clocks, which confirmed the time before the suspension against the layout server.

**Fix.** Only layout and storage nodes need that default. The others have their host.

The same mistake elsewhere: a fast clock that was corrected during a suspension seemed to be fast by the length of the suspension, and confirmed the old time too. Only its own round now gives a clock a positive error.

## Several failure domains

The report's second case suspends three hosts together while a layout server is down. Their clocks confirmed each other, and the one running clock seemed to have jumped forward.

| Option | Result |
|---|---|
| Follow the clock that is ahead, as the report proposed, even if only for new expiry times | A jump of one clock by a day makes every new hold last a day, which `ExpiryScenarioTest` forbids. Not built. |
| Follow it up to some minutes | Holds are late after a small jump, and still early after a long suspension. Not built. |
| Compare the monotonic clocks | Those jump too. Not built. |
| Compare run times | Built. |

This case was first thought to be indistinguishable from a jump. That is true of the clocks only: a node that kept running has executed 50 timer events in 5 s, and one whose clocks jumped a single one.

**Fix.** A `ClockReply` has that count as a run time (`RunTimeClock`). If it grows by much more than the local monotonic clock, the process discards its last decided round (`SuspensionDetector`), and the layout servers' wider bounds apply.
The suspended nodes can reply before a connection to the running one is open again, so the first confirmation without all layout servers waits for 0.5 s.

**Cost.** A field in wire format 3. When most layout servers fall silent, commits with a time to live and expiry wait once for up to 0.5 s. After a joint suspension, expiry is late and commits have no time until the clocks are corrected.

**What remains.** Until a running node has replied, nothing distinguishes the suspension from that node's failure, during which `expiresOnTimeWhileAllLayoutServersAreDown` requires service.
Confirming only rounds that most layout servers have answered was attempted. It passed the expected-failure test below and failed that one, so it was reverted. A longer wait only moves the limit.
The fix was tested in the simulator only. Its model later showed [further cases](joint-suspension-undetected.md).

**Tests.** `ClusterConfigTest.usesHostAsDefaultFailureDomainOfNodesWithoutDisk`. In `ClusterTimeScenarioTest`, `keepsTimeToLiveIfFastClockIsCorrectedDuringSuspension` and those on a `JointSuspension`.
`keepsTimeToLiveAfterJointSuspensionWhileNoRunningHostReplies` is expected to fail.

**Ended by** log time: every time bound comes from one round of the read barrier, so no suspension needs detection, provided that at most f storage clocks of a stripe are wrong. See [the decision](../../decisions/log-time.md).
