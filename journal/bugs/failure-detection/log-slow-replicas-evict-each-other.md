# log-slow-replicas-evict-each-other

**Found by** an independent tester (a model) of the log.

**How it showed.** With 80 ms per `fsync` on one host, the epoch that added one of its replicas removed the other, forever.

**Cause.** A named replica had 50 ms after the quorum to answer the seal. A joining one is sealed earlier, and was always in time.

**Fix.** Outside an outage the controller waits for every planned member that is up, for up to 0.9 s. A named replica cannot write its
start record earlier, because that record is the seal.

Two replicas that each needed more than 0.9 s still alternated. Waiting 10 s for everybody would let a disk that has just begun to hang stop commits for that long.
So only an incarnation that a group has already lost while it was up gets 10 s more. That [ends](control-omitted-replica-stalls-planned-change.md) with the first epoch change that leaves out nobody.
That alone converged only after over 40 s, because each probing phase timed out after 1 s and quarantined the joining replica. One that answers probes now gets 10 s for its seal, for which no commit waits.

**Cost.** A planned change stops commits until the slowest member has sealed.

**Tests.** `MembershipScenarioTest.repairsStripeWithoutRemovingSlowReplicaOfAnother` and `stopsChangingEpochsIfTwoReplicasSealAfterTimeout`.
The second tries several delays, because the first one tried, 1.2 s, converged in epoch 3 without the fix; with 0.95 s the cluster was in epoch 11 after a minute.
