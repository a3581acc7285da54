# core-rewritten-record-never-expires

**Found by** an independent tester (a model) of the core. The fix of [expiry-starvation](expiry-starvation.md) caused it, so no release has it.

**Symptom.** With a shard's only reader 100 ms from the gateway, clients rewrote records just after their expiry time, with a time to live of 50 ms. About one in ten was never deleted, and stayed readable.

**Cause.** A record that has left the expiry queue has one reference: its key and expiry time in a round or in `ReservedSweeps`. When the first sweep's conflict arrived, its round passed the
old expiry time to `ReservedSweeps`, where it replaced the new one. The record then looked rewritten, and was dropped on the assumption that the queue had it.

**Fix.** A round's reference replaces none. It stays in the round, whose end returns it to the queue if it is still current. Requeueing everything that `ReservedSweeps` drops would also work, but would duplicate elements.

**Test.** `OverdueExpiryScenarioTest.expiresRecordThatIsRewrittenDuringItsSweep`.
