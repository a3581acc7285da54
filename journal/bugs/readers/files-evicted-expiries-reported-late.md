# files-evicted-expiries-reported-late

Found by an independent tester (a model).

**How it showed.** Of 3,000 evicted holds that expired each second, 900 were purged. The feed reported them 33 s late in the median, and 96 s at most.

**Cause.** Due partitions were loaded only by a timer, 32 every 50 ms.

**Fix.** If the limit on lookups has ended a round, every flush continues it.

**Test.** `ColdLoadScenarioTest.loadsDuePartitionsWithoutWaitingForTimer`. In the reproduction the median delay is 104 ms and the longest 2.3 s, in one run on a saturated machine.
