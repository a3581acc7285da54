# clock-tests-skew-no-storage-clock

**Found by** an independent reviewer (a model), in the diffs of the tests.

**Symptom.** Since storage clocks decide expiry, four scripted tests skewed only clocks that no longer matter. Two mutants of the barrier's quorum had left the random seeds,
and six expected failures had been replaced by tests with an added precondition.

**Fix.**

- Each of the four tests has a case with storage clocks, and the cases with late expiry bound it by the clock's error.
- `no-confirmation` now also skips the wait for more clocks, which had made it harmless. 4 of 70 seeds then show a stale read. `one-confirmation` and `comparison-of-one-shard` fail in over a third of the seeds.
- The expected failures are back beside their successors, each with its exception.

**Tests.** `ExpiryScenarioTest`, `PastExpiryTimeScenarioTest`, `ReplicaClockScenarioTest`, `RollbackScenarioTest`, `FormerLogClientScenarioTest`, `RequestWithoutIdScenarioTest` and `StartOffsetsTest`.
