# standby-slow-link-repeats-file-reads

**Found by** an independent tester (a model), on real processes.

**Symptom.** At 10 Mbit/s, a new standby transferred 169 MiB for a checkpoint of 40 MiB, and could not be promoted meanwhile. At 100 Mbit/s it transferred 40 MiB.

**Cause.** The standby requests 24 chunks of 1 MiB at once. `FileReader` gives each request 10 s from when it was sent, even while earlier replies arrive. The late replies occupy the link, are dropped, and are requested again.

It also repeated every request at the next node after 300 ms of silence, which is less than one chunk takes.

**Fix.** The timeout runs from the node's last reply, unless that node has answered a much later request. A silent node gets one probe: a copy of one request to another node. The others follow only when some node has served a request that was sent during the silence, which a shared slow link never does. Backups, repairs and readers use the same class.

**Cost.** Without other traffic, all but one of the reads at a paused node move 100 ms later. A slow link carries one extra chunk per node and window.

**Test.** `SlowLinkFileReadTest.transfersEachChunkOnceOnSlowLink`.
