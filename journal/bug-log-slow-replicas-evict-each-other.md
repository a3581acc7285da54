# log-slow-replicas-evict-each-other

**Found by** an independent tester (a model) of the log.

**How it showed.** With 80 ms per `fsync` on one host, the epoch that added one of its replicas removed the other, forever.

**Cause.** A named replica had 50 ms after the quorum to answer the seal. A joining one is sealed earlier, and was always in time.

**Fix.** Outside an outage the controller waits for every planned member that is up, for up to 0.9 s. A named replica cannot write its
start record earlier, because that record is the seal.

**Cost.** A planned change stops commits until the slowest member has sealed. Two replicas that each need more than 0.9 s still alternate.

**Test.** `MembershipScenarioTest.repairsStripeWithoutRemovingSlowReplicaOfAnother`.
Its `stopsChangingEpochsIfTwoReplicasSealAfterTimeout` is expected to fail. It tries several delays, because the first one tried, 1.2 s, converged in epoch 3;
with 0.95 s the cluster was in epoch 11 after a minute.
