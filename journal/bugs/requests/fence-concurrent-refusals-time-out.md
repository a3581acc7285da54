# fence-concurrent-refusals-time-out

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** Of 1,000 concurrent calls with one idempotency key that wrote nothing, half timed out.

**Cause.** Each retried until its own [fence](java-payment-repeat-not-held.md) committed, which takes a quadratic number of requests. I had judged that harmless for a few repeats.

**Fix.** Any fence that follows a barrier of the call aborts the same commits, so the call accepts it. It then sends at most two.

**Cost.** None.

**Test.** `RepeatScenarioTest.sendsAtMostTwoFencesForEachConcurrentRepeat`.
