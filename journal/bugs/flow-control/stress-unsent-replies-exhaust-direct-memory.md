# stress-unsent-replies-exhaust-direct-memory

**Found by** an independent tester (a model), on real processes.

**Symptom.** 220 clients read a value of 131,100 bytes faster than the gateway's link carried it. The gateway's direct memory grew to about 3 GB, although unsent output is limited to 1 GiB. With less memory, `OutOfMemoryError` disconnected all clients.

**Cause.** After a reply of 128 KiB, a peer allocates 512 KiB for the next, and queues that buffer when it is a quarter full. `DirectSocket.queueFrames` counts the content, not the capacity.

**Fix.** A socket counts the memory that the pool has allocated for each buffer. Once it is blocked, or has queued 1 MiB, it copies a buffer that is over a fifth empty, so the limits still admit at least 80% of their size as content. Shrinking with `capacity(int)` was not enough: the pool keeps the memory unless it halves.
The next buffer has at most 256 KiB. In the reproduction, the gateway's resident memory peaks at 1.5 GiB instead of 3.2 to 3.7.

**Cost.** One copy of the output of a blocked connection.

**Tests.** `UnsentBytesTest.countsMemoryOfPartlyFilledBuffer` and `freesUnusedMemoryOfLongQueue`.
