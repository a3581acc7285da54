# A primary that was promoted by force returned without a lease

**Reports.** standby-forced-primary-returns-without-lease. Found by an independent tester (a model) of the [leases](../../decisions/returning-primary.md).

**Symptom.** The standby died just after the handover, and the former primary was promoted by force. That died too, and the standby was promoted by force. The first returned, sold the same seat, and deposed the second.

**Cause.** A forced promotion needed no lease, on the assumption that its peer is a lost primary. After a handover the peer is a standby, whose failover gets the lower term.

**Fix.** A cluster that has copied nothing in its term keeps needing leases after a forced promotion. The report of a primary confirms nothing, and a primary shows its term only while it has a lease.

**Cost.** After such a promotion, a restart of all layout servers needs the peer or `standby stop`.

**What remained** of two forced promotions is fixed in [its own entry](two-forced-promotions.md).

**Tests.** `ReturningPrimaryScenarioTest.yieldsToSuccessorThatWasPromotedByForceAfterFormerPrimary`. `takesNoLeaseFromDeposedPeer`.
