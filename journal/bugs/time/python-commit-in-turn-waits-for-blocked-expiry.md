# python-commit-in-turn-waits-for-blocked-expiry

**Found by** an independent tester (a model) of the clients.

**How it showed.** One hold of a section expired every 200 ms. A Python function scanned them, worked for 1.4 s and wrote a seat. It failed after 13 attempts in 30 s. With 0.6 s of work it committed.

**Cause.** The cycle of [reservation-holder-waits-for-blocked-expiry](reservation-holder-waits-for-blocked-expiry.md), in the comparison of a conditional commit. It waits for a delete that the commit's own reservation blocks.

**Open,** and not attempted, for lack of time. Exempting every comparison that names a reservation would be wrong: if the lease has ended, the commit has a recent snapshot, so nothing checks it, and a sale commits on an overdue hold.
Such a commit must need its lease (`OverdueGuard.needsLease`), and be checked if the filter cancels it.

**Test.** `LateReadInTurnScenarioTest.commitsConditionOnHoldThatHasBecomeOverdueInTurn` is expected to fail. The test before it is its control.

**Ended by** log time: a gateway's tick expires all due records, and no read or commit waits for a reader's delete. See [the decision](../../decisions/log-time-in-gateways.md).
