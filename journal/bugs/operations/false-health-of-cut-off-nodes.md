# log-fully-replicated-while-replica-cut-off, operations-stalled-reader-healthy

**Found by** independent testers (models) of the log and of operations.

**How it showed.** A replica or a reader that could not reach the sequencer stored or applied nothing, yet `status` was healthy, `/ready`
was 200 and the lag gauges were 0. `drain` then removed the last working reader.

**Cause.** Each node measured its lag against the releases that it had received, and the layout servers repeated its opinion.

**Fix.** `LagDetector` compares the node's durable or applied offset with the watermark of 3 s ago. The status carries the corrected
health, so `drain`, `restart`, `reload` and the status page need no rule of their own. A `LagNotice` tells the node, for `/ready` and its gauges.

The comparison alone misses a cut in an idle log, after which `drain` would still be fatal. So a node also reports that its polls get no answer, which
counts while the sequencer is up. The window is 3 s because a reader that judges itself correctly can be 2 s behind.

A reader does not stop serving on silence: that would end snapshot reads in every sequencer outage, and hide the stall from the failover.

**Cost.** Four more fields in a heartbeat. A replica that is cut off is reported, but neither repairs itself from its peers nor is replaced.

**Tests.** `HealthScenarioTest.reportsNodeThatIsCutOffFromSequencer` and `reportsNodeThatStaysBehindWatermark`.
