# A scenario samples a restarting spare once

**Fixed.** `FormerDiskUpgradeScenarioTest.refusesFormerSpareThatWasAdoptedWithItsLog` failed under 18 of 72 other seeds.

**Cause.** The former spare opens its disk under its own log id, and fails within 100 ms. A real process then exits, but the simulator restarts it, and the test samples `hasOpenedDisk` at one moment.
In 16 runs that also needed a spare, it never entered the layout, and every commit stayed readable.

**Fix.** The test checks every 10 ms for 5 s that the node stays out of the layout, and then that its incarnations have kept failing and its directory has kept its log id.
