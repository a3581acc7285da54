# id-cancelled-409-leaves-earlier-id

**Found by** an independent tester (a model) of the fences. No release had it.

**Symptom.** A repeat whose own id had been cancelled got 409. Then an earlier id with the same idempotency key committed, although the manual says that a 409 cancels it.

**Cause.** `CANCELLED` is a 409, but was not among the reasons that need a [fence](fence-removed-before-lifetime.md). I had noticed that and judged it too rare.

**Fix.** It is now. Only an id that a fence has cancelled writes none, because that fence covers the earlier ids, and two writers of one key would cancel each other forever.

**Cost.** The late copy of a cancelled request can cost its repeat one more attempt.

**Test.** `RepeatScenarioTest.cancelsEarlierIdWhenRepeatHasCancelledId`.
