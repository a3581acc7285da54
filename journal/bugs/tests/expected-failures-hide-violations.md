# expected-failures-hide-violations

**Found by** an independent reviewer (a model), in `CheckpointPaceScenarioTest`, and by a developer (a model) in all others. **Fixed.**

**Symptom.** An expected failure passed whatever it threw, even if the simulator's oracle had found a lost commit.

**Cause.** A third of them named no exception. Most of the rest named `AssertionError`, which the oracle's failure extended.

**Fix.** The oracle throws `OracleFailure`, which is no `AssertionError`, and Checkstyle requires `withExceptions`. No test had hidden a violation. `keepsPeakRateWithinKnownBound` now asserts the bound that the README states.
