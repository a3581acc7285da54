# A standby that was paused during a switchover served after a forced failover

**Reports.** standby-resumed-successor-promotes-itself. Found by an independent tester (a model) of the [leases](../../decisions/returning-primary.md).

**Symptom.** The standby was paused just after the handover, and the former primary was promoted by force. The standby resumed behind a cut link, completed the switchover, and sold the same seat.

**Cause.** The controller of any layout with a new standby took the first lease. But the former primary can be promoted from its handover on. The model had no switchover.

**Fix.** Only a primary's controller takes that lease. A successor asks the former primary for its term.

**Cost.** See the decision.

**Tests.** `ReturningPrimaryScenarioTest.commitsNothingAtSuccessorThatWasPausedDuringSwitchover`, which replaces a test that demanded the flaw, and the mutant `rule19_successor_takes_lease`.
