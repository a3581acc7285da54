# reused-id-with-key-409

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** A committed HTTP request was sent again under its `transactionId` with a new `idempotencyKey`. Its condition failed, and it got 409, which advises a new id, instead of 422.

**Cause.** A committed fence replaced the lookup of the id. But it shows only that no request with this key has committed.

**Fix.** Every such refusal looks the id up.

**Cost.** A failed condition with an id and a key appends two records instead of one. The test that required one now requires exactly those two.

**Test.** `RepeatScenarioTest.refusesCommittedIdWithOtherKeyAndFailingCondition`.
