# clients-running-call-commits-after-refusal

**Found by** an independent tester (a model), on real processes.

**Symptom.** A purchase with a lifetime key was paused. Its repeat in another process returned "seat taken". The first call then resumed and charged, in Java and Python.

**Cause.** A fence aborted only the current attempt, and the client retried. Three tests asserted that, because [an earlier fix](fence-starves-writer-of-same-key.md) had taken it for liveness.

**Fix.** A call has a start position, and every attempt requires that its key was not written since ([the decision](../../decisions/start-of-a-call.md)). Otherwise the call closes its key and ends with `ALREADY_REFUSED`.

**Limit.** A call whose first request has not reached the cluster equals a later call, which the manual lets commit. A key with a deadline has no such limit. `refusesCallWhoseFirstRequestArrivesAfterRefusal` shows it, and is expected to fail.

**Cost.** Only for keys with a lifetime. Java sends one more keyless read beside the first attempt, and one validation before the commit of a retry. Python fetches its id before the function instead of after it, so a call without writes has one more round trip. A call fails with `SNAPSHOT_TOO_OLD` once the readers no longer know the writes since its start. A writer cannot commit while other calls keep refusing its key.
The median of "get and put with an idempotency key" in `bench-api`, one call at a time on 32 idle cores, in three alternating runs: 4.75, 3.62 and 3.57 ms before, and 4.55, 4.33 and 3.90 ms after. Peak throughput was not measured.

**Tests.** `RunningCallScenarioTest.refusesRunningCallsThatPrecedeRefusal` and `refusesLaterAttemptOfCallerOnlyAfterRefusal`, four conformance cases, two Java mutants, and `rule9_running_call_passes_fence`. The tests of a writer beside pollers now use a key that stores refusals; with a plain key they expect the refusal.
