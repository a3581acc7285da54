# busy-disks-suppress-failover

**Found by** a developer (a model) on a tester's suspicion, in the simulator only. The first fix of [slow fsyncs](core-slow-fsync-stops-commits.md) caused it, and no release has it.

**How it showed.** Writes take over 100 ms, and the sequencer loses every acknowledgement while its links pass their tests. It was not replaced.

**Cause.** Busy disks explained a stall for any length of time. The sequencer still granted offsets, so new entries kept them busy.

**Fix.** They explain it for 30 s: an entry waits for at most three disk tasks, and one of 10 s counts as hung. Comparing the replicas' durable offsets with the watermark would be faster, but needs another field in the heartbeats.

**Test.** `MembershipScenarioTest.replacesSequencerThatReleasesNothingWhileDisksAreBusy`.
