# untracked-read-at-gateway-without-time

**Found by** a developer (a model), in a recorded history of real processes under cut links.

**Symptom.** An `OPTIMISTIC` transaction succeeded although its snapshot view had returned a record that had expired 1.9 s before the call. It was seen once, and the cause below comes from the code and a simulation.

**Cause.** After a tracked first read, an attempt has no barrier. A gateway that does not reach the log then has no time, and returns overdue records. The commit checks only tracked reads.

**Fix.** Such an attempt runs again with a barrier if an untracked read has returned a record with an expiry time, and the gateway had no time or that record was due.

**Cost.** At most one more attempt in a call.

**Test.** `StaleExpiryScenarioTest.commitsNothingOnUntrackedReadAtGatewayThatIsCutOff`.
