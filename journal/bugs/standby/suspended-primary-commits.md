# A former primary sold seats after a suspension of its machines

**Reports.** A part of forced-failover-two-primaries. An independent tester (a model) [rejected the argument](../../measurements/fixes-of-restores-and-roles.md) that no fix is possible.

**Symptom.** The machines of a primary were suspended during a forced failover. They resumed behind a cut link, and committed.
On real processes, with `SIGSTOP` and a preloaded library that then set the monotonic clock back, 5 of 5 commits succeeded before the fix, and none after it.

**Cause.** `RoleLease` read only the monotonic clock, which Linux stops during a suspension. The checks of `standby stop` and `standby promote` against their own suspension did the same.

**Fix.** They read `SuspensionAwareClock`, which adds each forward jump of the wall clock to the monotonic time.

| Option | Result |
|---|---|
| `CLOCK_BOOTTIME` | Ignores a clock that is set, but needs a native call. It also misses a paused virtual machine whose wall clock is set at its return. |
| The wall clock's time in each query | The same rule with a new field in four messages |
| **One clock that adds the jumps** | Chosen. It [later had to count backward jumps too](standby-clock-correction-extends-gateway-lease.md), and to be shared by all roles. |

**Cost.** A forward jump by 5 s looks like a suspension. At a gateway it closes the connections of the clients. At all layout servers within about 0.1 s, the primary needs an answer of its standby, or `standby stop`.
Each check of a lease also reads the wall clock. A cluster without a standby has neither cost.

**What remains.** A machine whose wall clock stops too has the view of one that is cut off. It commits until its clock is corrected.

**Tests.** In `ReturningPrimaryScenarioTest`, `commitsNothingAfterPauseDespiteDelayedConfirmations` with stopped monotonic clocks, and for the cost `keepsServingThroughSequentialClockJumpsWithoutStandby` and `servesAfterJumpOfAllClocksOnceStandbyAnswers`. The search `rule19_suspension_stops_lease_clock`.
