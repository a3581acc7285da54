# A switchover in the middle of an upgrade left no working standby

**Reports.** standby-switchover-leaves-older-standby. Found by an independent tester (a model) of the [leases](../../decisions/returning-primary.md).

**Symptom.** `standby promote` succeeded for a standby at version 6 whose primary had version 5. The former primary then copied nothing, and could not confirm the new one's role.

**Cause.** A standby needs at least its primary's version, and only `standby start` checked that.

**Fix.** A switchover is refused until the primary is finalized too.

**Cost.** None.

**Tests.** `RoleCommandScenarioTest.refusesSwitchoverUntilPrimaryHasVersionOfStandby`.
