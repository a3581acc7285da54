# A configured capacity was partly unallocated after each checkpoint

**Found by** a developer (a model), when a change of the checkpoint schedule made `LogCapacityScenarioTest` fail.

**How it showed.** With `log_capacity_mib`, a replica held only 75% of its capacity for 0.3 s after it had deleted replaced files. Another program could have taken that space.
The old schedule had the same dips, but none at the test's eight samples.

**Cause.** A deleted file's space returned to the pool only in later steps of the resize, at eight files per step.

**Fix.** The task that deletes a stored file allocates blank files for the freed space.

**Test.** `LogCapacityScenarioTest.neitherExceedsNorLosesConfiguredCapacity` now checks after every commit.
