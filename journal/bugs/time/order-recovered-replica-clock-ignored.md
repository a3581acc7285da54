# order-recovered-replica-clock-ignored

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a healthy cluster, one clock's jump gave a hold of 1 s an hour to live. A link had been cut earlier.

**Cause.** A replica that had missed a wait for its clock was not awaited until it answered, but no round asked it once the other two agreed.
The stamp also kept the `upper` of the last periodic round after a later round had outvoted it.

**Fix.** Every round asks such a replica. A stamp extends only the latest round's `upper`.

**Cost.** One more `ConfirmRequest` per round while that replica is silent.

**Test.** `BarrierTimeTest.awaitsRecoveredReplicaAtNextDisagreement`.
