# conflict-by-expiry-names-no-key

**Found by** an independent tester (a model), in 2 of 25,000 calls on real processes.

**Symptom.** A conditional commit that lost its last attempt to an expiry had no key in its error, and blamed a concurrent write.

**Cause.** Replay knows only the earliest expiry time of a record's reads. A function's client knows which read had it, but conditions are compared at the readers.

**Fix.** A comparison returns the hash of the condition whose record expires first, in `ReadTime`. The client names that key, and says that it has expired.

**Cost.** One more byte in each reply with a `ReadTime`, from cluster version 6 on. Below it, the error has the right cause and no key.

**Test.** `GatewayExpiryScenarioTest.namesConditionThatLosesLastAttemptToExpiry`.
