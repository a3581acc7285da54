# operator-stop-evicts-stopped-member

**Open.** Found by an independent tester (a model), the operator's tools. With tolerance 2, five hosts were stopped one after another. The sequencer's hand-over at the second stop dropped
the first host from both groups, although a stopped node is promised 15 s. Nothing was lost.

**Cause.** A layout can name only incarnations that answer the seal, and a hand-over does not wait for a restarting member. It is withheld only if fewer than F+1 would remain.

**Not attempted yet.** Withholding it for those 15 s would turn that orderly stop into a failover, which drops the member too.

**Test.** `MembershipScenarioTest.keepsGroupsOfFiveWhenTwoSequencersStopOneAfterAnother`, expected to fail.
