# declare-lost-resumes-in-later-outage

**Found by** a developer (a model), by reading, in [the review of all commands](../../decisions/late-effects-of-commands.md).

**How it showed.** In a test, a suspended `declare-lost` resumed after its node had returned and the cluster had stopped again. It declared the node lost in that second outage, about which the operator had asserted nothing.

**Cause.** Each poll sent the declaration for the epoch that it had just seen.

**Fix.** The command fails if the layout names another incarnation of a declared node than at its start.

**Test.** `ClusterAdminTest.declaresNoNodeLostThatHasRejoinedSinceStartOfCommand`.
