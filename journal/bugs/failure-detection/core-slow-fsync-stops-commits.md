# core-slow-fsync-stops-commits

**Found by** an independent tester (a model) of the core.

**How it showed.** With 0.6 s per fsync on all replicas, commits nearly stopped and the epoch kept changing. Version 0.2.0, with one fsync less per write, committed 13 a second.

**Cause.** One write took longer than the 1 s after which the layout servers try another sequencer. The seal was as slow, and timed out several times. The doubling of that timeout
ended with each completed commit. The report also suspected the hole timeout, but that is 4.8 s while a stripe completes nothing.

**Fix.** A replica's heartbeat says whether a write has been running for 100 ms. A stall counts as explained while fewer than f+1 members of a stripe are without one,
because another sequencer would wait for the same disks. A failed sequencer, and a move that link tests call for, are unaffected.

That left the hole timeout: an entry waits for up to five fsyncs, and was filled as a hole after 4.8 s. While a stripe completes no later offset, the sequencer now also waits for three times
the latency of its last entry or marker. A marker needs no gateway, so it measures the disks even if every entry is filled. Raising the maximum of the timeout instead would let one slow gateway stall all others for that long.

Commits in 90 s, of 16 clients with a timeout of 30 s, in one run each on an overloaded machine:

| Added to each fsync | 0.2.0 | Before | After |
|---|---|---|---|
| 1.6 s | 32 | 58 | 240 |
| 3 s | not run | 5 | 135 |

With 0.8 s and a timeout of 5 s, 0.2.0 committed 577 and the earlier fix 522. With 1.2 s both committed under 30, so the remainder was hardly a regression.

**Cost.** After a disk stall, the sequencer would wait up to 30 s to fill the next hole, if no later entry of its stripe completes. The disks are then idle, so the layout servers end
the epoch first. In 192 simulations of a stall of 0.8 to 9 s, followed by a gateway that dies or pauses with an offset, the next commit took at most 1.14 s, against 0.08 s without the stall (`DiskStallScenarioTest`).

**Limit.** A write of over 10 s, which is two fsyncs, counts as a hung disk.

**Tests.** In `MembershipScenarioTest`, `commitsWithoutEpochChangeWhileAllDisksAreSlow` and `commitsBeforeAndAfterFailoverWhileEveryWriteTakesSeconds`.
