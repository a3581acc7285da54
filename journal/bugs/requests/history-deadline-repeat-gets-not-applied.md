# history-deadline-repeat-gets-not-applied

**Found by** an independent tester (a model), in a recorded history with restarts.

**Symptom.** A restarted gateway answered the repeat of a committed request with 503 and `not_applied`.

**Cause.** It refused the request before it had read the body, so nothing knew of the deadline. The limits of buffers and connections did the same.

**Fix.** A 503 that the HTTP server itself gives to a write has the outcome `unknown`. The status stays, so load balancers and backoff work as before.

**Cost.** None.

**Tests.** `HttpListenerTest.reportsUnknownOutcomeOfWriteWhoseBodyItCannotRead`.
