# probes-stall-slow-uploads

**Found by** an independent tester (a model) of the gateways. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** Java clients with TLS and five gateway addresses put 700 kB at 3.2 Mbit/s. With two addresses silent, 10 of 12 clients committed nothing for 13 to 41 s, against under 10 s for all on `2405f8d8`.
With three silent, 28 of 28 stalled for 30 to 41 s, when the run ended, against 11 of 28.

**Cause,** from the code. A probe reaches a working gateway without raising `timeoutCount`, so the ping timeout is still short and [aborts the upload](java-upload-progress-undetected.md).
The working gateways then rank as failed, no probes remain, and the silent gateways are tried with doubled handshake timeouts.

**Regression** of `2d194971`, which fixed a part of [failover-tries-silent-gateways-in-turn](failover-tries-silent-gateways-in-turn.md). For clients with slow uploads, the new bug is worse.
The commit stays, because the old delay of 7 s needed neither a slow link nor a large commit.

**Tests.** In `GatewayProbeTest`, `completesSlowUploadDespiteTwoSilentGateways` is expected to fail. Its request takes 26 s, and under 10 s without probes. `completesFastUploadDespiteTwoSilentGateways` is its control.

**Ended** by [racing connections](../../decisions/racing-connections.md).
