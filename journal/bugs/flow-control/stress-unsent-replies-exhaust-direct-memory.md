# stress-unsent-replies-exhaust-direct-memory

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** 220 clients read a value of 131,100 bytes faster than the gateway's link carried it. The gateway's direct memory grew to about 3 GB, although unsent output is limited to 1 GiB. With less memory, `OutOfMemoryError` disconnected all clients.

**Cause.** After a reply of 128 KiB, a peer allocates 512 KiB for the next, and queues that buffer when it is a quarter full. `DirectSocket.queueFrames` counts the content, not the capacity.

**Test.** `UnsentBytesTest.countsMemoryOfPartlyFilledBuffer` is expected to fail, beside a control with a full buffer.
