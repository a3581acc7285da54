# clock-suspended-host-expires-holds-early

**Found by** an independent tester (a model) of expiry.

**How it showed.** At tolerance 0, the one host with a gateway node and a reader node was suspended for 20 s. A hold of 20 s then expired after 1.2 s, although the layout server's clock was right.

**Cause.** With all disks on one host, every node's default failure domain was its id. The two stopped processes were thus two clocks, which confirmed the time before the suspension against the layout server.

**Fix.** Only layout and storage nodes need that default. The others have their host.

The same mistake elsewhere: a fast clock that was corrected during a suspension seemed to be fast by the length of the suspension, and confirmed the old time too. Only its own round now gives a clock a positive error.

**What remains.** The report's second case suspends three hosts together while a layout server is down. The gateway then sees exactly what it sees if the one running clock jumps forward.
Always following the clock that is ahead, as the report proposed, would let one wrong clock stop expiry, which `ExpiryScenarioTest` and `ignoresLastReadingOfStoppedLayoutServer` forbid.
Hosts that are suspended together are a failure domain, and the cluster file must name it.

**Tests.** `ClusterConfigTest.usesHostAsDefaultFailureDomainOfNodesWithoutDisk`. In `ClusterTimeScenarioTest`, `keepsTimeToLiveIfFastClockIsCorrectedDuringSuspension`, and `keepsTimeToLiveAfterJointSuspensionOfTwoDomains`, which is expected to fail.
