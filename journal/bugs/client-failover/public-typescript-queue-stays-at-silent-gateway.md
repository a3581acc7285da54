# public-typescript-queue-stays-at-silent-gateway

**Found by** an independent tester (a model), on real processes.

**Symptom.** A TypeScript client with two gateways started 1,200 reads while the one in use was paused. 688 and 944 of them timed out after 10 s, although the other gateway was healthy.

**Cause.** Calls beyond 256 wait in the `http.Agent` of the gateway that they have already chosen. Their silence timeout starts only when they get a socket, so 256 of them leave that gateway every 3 s.

**Fix.** Calls wait in `Gateways`, under their own deadline, and choose the gateway once they have one of 256 permits. An open stream holds none. Python opens a connection per thread, and has no queue.

**Cost.** None.

**Tests.** The last three cases of `faults.test.mjs`. The first counts the reads that a silent gateway receives.
