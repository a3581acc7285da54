# http-open-feed-continues-in-new-log

**Found by** an independent tester (a model) of the clients. Version 0.2.0 has it too.

**Symptom.** A subscriber of `/v1/changes` lagged while the cluster was created anew behind a running gateway. Its stream continued in the new log, without that log's first commits.

**Cause.** The [fix for Java's feed](core-open-feed-continues-in-new-log.md) gave each page a log id, which the HTTP stream ignored.

**Fix.** A page of another log ends the stream with `position_trimmed`.

**What remains.** A subscriber that ignores the failure and reconnects sends a stored position, which names no log ([log-identity](log-identity.md)).

**Cost.** None.

**Test.** `ChangeStreamTest`.
