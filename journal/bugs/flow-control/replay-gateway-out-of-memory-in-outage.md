# Refused commits stayed in the gateway's heap

Report: replay-gateway-out-of-memory-in-outage, by an independent tester (a model) of replay.

**How it showed.** With all other nodes down, 12 conditional commits of 3 MiB ended the gateway with `OutOfMemoryError` after 40 s.

**Cause.** A conditional commit asks for a barrier and compares in parallel. The refused comparison ended the call and returned its bytes to admission control,
but `ReadBarrier` kept its callback, and with it the request, until the log returned. The client resent it twice a second.

**Fix.** A call that ends cancels its wait. Every other wait for a barrier, of reads, validations and the feed, now ends after 3 s with `UNAVAILABLE`. A timeout alone would
still have kept seven copies of each commit.

**Cost.** One small object per read with a barrier.

**Tests.** `GatewayTest`: `retainsNoRefusedCommitForItsBarrier` and `refusesReadThatWaitsForBarrierInOutage`.
