# fence-starves-writer-of-same-key

**Found by** an independent tester (a model) of the fences. Version 0.2.0 does not have it. It is open, and no fix was attempted.

**Symptom.** While four or more Python clients poll an idempotency key with a function without writes, the client that commits under that key times out.

**Cause.** Each poll commits a [fence](bug-java-payment-repeat-not-held.md), which cancels every earlier id. The writer's reservation does not claim the key's record.
Fences stay, because they prevent a wrong answer, and this is a timeout without effect.

**Idea.** Claim the key's record in the reservation, so that fences wait for the writer's turn.

**Test.** `RepeatScenarioTest.commitsWithIdWhileOtherClientPollsKey`, expected to fail. Its writer takes no reservation, so that fix must extend it.
