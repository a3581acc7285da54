# core-shrunken-layout-minority-clocks-expire-early

**Found by** an independent tester (a model) of the core.

**How it showed.** At tolerance 2, two of five layout servers had fast clocks. Two others paused, the group shrank to three, and holds expired at once. Version 0.2.0 did not have it.

**Cause.** [An earlier fix](cluster-time.md) took the clocks from the layout's members, and added other nodes only up to three. The two wrong clocks became the majority.

**Fix.** The sources are filled up to 2f+1, first with the other layout nodes, so a majority is always f+1 clocks. Most members of a shrunken group no longer suffice for a bound either.

**Test.** `ClusterTimeScenarioTest.ignoresTwoWrongClocksOfFiveAfterGroupHasShrunkToThree`.
