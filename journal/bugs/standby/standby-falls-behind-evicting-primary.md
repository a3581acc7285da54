# standby-falls-behind-evicting-primary

**Found by** an independent tester (a model), on real processes.

**Symptom.** Behind a link of 80 ms, the lag of a standby grew by 0.4 s per second, and `standby promote` timed out. Its primary evicted records, and wrote 16 small checkpoint files per second.

**Cause.** The copy stops at each manifest until its files are durable, and requested them only then. So each file cost a round trip, one after the other.

**Fix.** `PrimaryLink` reads the new files of the queued manifests into the read-ahead cache, up to 24 chunks. They are still stored one manifest at a time, so no rule changes.

**Cost.** A file that a later manifest makes unnecessary can be transferred in vain. The standby's own fsyncs still limit the files per second.

**Test.** `StandbyScenarioTest.readsFilesOfLaterManifestsWhileFirstIsStored`.
