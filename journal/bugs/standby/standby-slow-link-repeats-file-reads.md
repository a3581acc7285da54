# standby-slow-link-repeats-file-reads

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** At 10 Mbit/s, a new standby transferred 169 MiB for a checkpoint of 40 MiB, and could not be promoted meanwhile. At 100 Mbit/s it transferred 40 MiB.

**Cause.** The standby requests 24 chunks of 1 MiB at once. `FileReader` gives each request 10 s from when it was sent, even while earlier replies arrive. The late replies occupy the link, are dropped, and are requested again.

**Test.** `SlowLinkFileReadTest.transfersEachChunkOnceOnSlowLink` is expected to fail, beside a control with a fast link.
