# operator-upgrade-default-domain

**Partly open.** Found by an independent tester (a model), the operator's tools, as a cost of making the host the default failure domain.

- A cluster file with too few hosts and no `failure_domain` is refused. That is intended, because it hid that one host can lose commits. The changelog has the step, before the stop.
- If version 0.2.0 has put two nodes of one host into a stripe, `status` names them, but without a spare no member moves, although a swap between two stripes would do. The
  cluster serves, and is never `fullyReplicated`. One more storage node, or stated domains, ends that.

**Cause of the second.** `Placement` replaces a member only by a spare, so that no repair removes a working member.

**Test.** `PlacementTest.startsToSeparateMembersOfOneDomainWithoutSpare`, expected to fail.
