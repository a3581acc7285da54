# suspension-beside-slow-clock-expires-early

**Found by** a developer (a model) who read `ClockErrors` on a tester's suspicion. It was shown in the simulator only.

**How it showed.** One layout server is down and another has a slow clock. Both clocks of the gateway's machine stop for 5 s. A hold that is committed afterwards expires 5 s early.

**Cause.** After a suspension, every clock seems to have jumped forward. `ClockErrors` took that for a smaller error of the slow clock, which then confirmed the old time. The gateway's own wall clock made that a majority.

**Fix.** Outside a clock's own round, its known error only decreases. That alone still failed if the clock jumped back during the suspension, so a process's own wall clock no longer confirms its monotonic clock, unless it is a source.

**Limit.** While the layout servers decide no round, a suspension stays unnoticed if most other clocks that answer have lost at least as much time during it, until a node that kept running replies. See [the suspension of a host](clock-suspended-host-expires-holds-early.md).

**Tests.** In `ClusterTimeScenarioTest`, `keepsTimeToLiveAfterSuspensionBesideSlowClock` and `keepsTimeToLiveIfClockJumpsBackDuringSuspension`. The expiry model has only decided rounds.
