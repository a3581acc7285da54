# core-slow-fsync-stops-commits

**Found by** an independent tester (a model) of the core.

**How it showed.** With 0.6 s per fsync on all replicas, commits nearly stopped and the epoch kept changing. Version 0.2.0, with one fsync less per write, committed 13 a second.

**Cause.** One write took longer than the 1 s after which the layout servers try another sequencer. The seal was as slow, and timed out several times. The doubling of that timeout
ended with each completed commit. The report also suspected the hole timeout, but that is 4.8 s while a stripe completes nothing.

**Fix.** A replica's heartbeat says whether a write has been running for 100 ms. A stall counts as explained while fewer than f+1 members of a stripe are without one,
because another sequencer would wait for the same disks. A failed sequencer, and a move that link tests call for, are unaffected.

**Limit.** An entry that is not durable after 4.8 s is still filled as a hole, so fsyncs of over about 1 s on most replicas stop commits.

**Test.** `MembershipScenarioTest.commitsWithoutEpochChangeWhileAllDisksAreSlow`.
