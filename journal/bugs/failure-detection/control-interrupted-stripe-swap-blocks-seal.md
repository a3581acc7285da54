# control-interrupted-stripe-swap-blocks-seal

Found by an independent tester (a model) of the control plane. No release has it.

**How it showed.** A host crashed while two replicas swapped their stripes. Every later seal then stayed in its copying phase, also after a restart of all nodes.

**Cause.** The swap had copied entries of one stripe to a member of the other. `SealMerge` assumed that a member reports only its own stripe, so it took the run 101, 103 for a
holder of the hole at 102, and waited for a copy of an entry that never existed.

**Fix.** The merge of a stripe ignores the runs of other stripes, as it ignores the copies on spares.

**Tests.** `SealMergeTest.countsNoEntriesOfOtherStripeAsHeld`. `MembershipScenarioTest.losesNothingIfAnotherControllerOvertakesSwap` delays one controller's seals, copies or proposal while a replica fails, and lost nothing with 60 seeds.
In three of them, a replica that shared its failure domain was dropped before the swap and could not rejoin. `status` then asks for a node in another domain.
