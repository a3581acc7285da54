# operator-upgrade-default-domain

**Found by** an independent tester (a model), the operator's tools, as a cost of making the host the default failure domain.

- A cluster file with too few hosts and no `failure_domain` is refused. That is intended, because it hid that one host can lose commits. The changelog has the step, before the stop.
- If version 0.2.0 had put two nodes of one host into a stripe, `status` named them, but without a spare no member moved. The cluster was never `fullyReplicated`.

**Cause of the second.** `Placement` replaced a member only by a spare, so that no repair removes a working member.

**Fix.** Without a spare, such a member swaps with one of another stripe, if both then have a domain of their own. Each stripe lacks one copy until
its repair, so a swap needs all stripes complete and repaired, and an epoch makes only one.

**Cost.** The two nodes hold parts of both stripes until the next trim.

**Tests.** `PlacementTest.startsToSeparateMembersOfOneDomainWithoutSpare`, and `MembershipScenarioTest.swapsMembersOfTwoStripesToSeparateFailureDomains`, which then empties both disks of the host.
