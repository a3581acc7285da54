# feeds-refused-acknowledgement-takes-effect

**Found by** an independent tester (a model), on real processes.

**Symptom.** An acknowledgement raised the position after `not_applied`, so a consumer that had discarded its work missed five transactions.

**Cause.** All three clients sent it like a read.

**Fix.** It counts as not applied only if no copy can take effect. Otherwise its outcome is unknown, without an id, and the caller repeats it.

**Cost.** A Java consumer that catches only `NotAppliedException` must catch `OutcomeUnknownException` too.

**Tests.** `FeedRequestTest`, `test_feeds.py` and `faults.test.mjs`.
