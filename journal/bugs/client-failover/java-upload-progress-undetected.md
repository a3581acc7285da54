# java-upload-progress-undetected

**Found by** an independent tester (a model) of the gateways. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** A Java client put 700 kB over a slow link, with no fault. At 8 Mbit/s, that took 2.9 s instead of 0.7 s, and three reconnects. At 1.6 Mbit/s, six of six puts ended as unknown after 10 s, although a transfer takes 3.5 s.
`2405f8d8` failed too.

**Cause,** from the code. `ConnectionActivity.detectTransfer` needs `getQueuedBytes` to fall and stay above 0. That counts whole buffers, and omits the kernel's send queue.
So the ping times out behind the upload, and each failover restarts the upload. `LivenessTest` missed this, because its scripted peer reports a count that falls steadily.

**Test.** `TlsSocketTest.reportsQueuedBytesOfPartlyReceivedFrame` is expected to fail. It shows the wrong count on a real socket, but not the failover, which would depend on real time.

**Ended** by the gateway's [report of the progress](../../decisions/racing-connections.md).
