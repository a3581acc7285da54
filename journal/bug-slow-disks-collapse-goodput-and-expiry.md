# slow-disks-collapse-goodput-and-expiry

**Found by** an independent tester (a model) of reads. It is a regression of the fix of [lasting resubmissions](bug-log-stall-causes-lasting-resubmission-collapse.md).

**Symptom.** With fsyncs of 300 ms and 4 MB of puts in flight at a gateway, every commit ended as unknown, and nothing expired.

**Cause.** After one loss, `AppendWindow` grew only at latencies below 0.5 s, which even an idle disk exceeded. So commits and sweeps waited in the gateway's queue until their deadlines.

**Fix.** The window also grows at up to twice the lowest latency since it was last at its minimum. A disk that is slow but has bandwidth left then gets more, and a saturated one does not.

Successful puts in 21 s, from one run each on a busy machine; the first two columns are the tester's:

| fsync, writers, bytes | 0.2.0 | Before | After |
|---|---|---|---|
| 300 ms, 400, 10,000 | 10,166 | 0 | 5,519 |
| 300 ms, 25, 200,000 | 613 | 0 | 350 |
| 600 ms, 25, 200,000 | 52 | 0 | 275 |
| 600 ms, 12, 200,000 | 0 | 0 | 144 |

No commit was unknown, and the hold expired in each. The reproductions of the earlier collapse and of the large commits' livelock still pass.

**What remains.** A gateway admits by bytes, and its queue is first in, first out. On disks of 1 MB/s with 20 MB of puts in flight, 28 succeeded, 172 were unknown and nothing expired; 0.2.0 committed none.
With 5 MB all succeeded. Letting sweeps go first was not built, because their repeats would starve the clients in a mass expiry. Refusing by the length of the queue was not built either.

**A regression of this fix, open.** A developer (a model) found it in the simulator, with links of 500 KB/s from the gateways to the replicas and ten writers of 200 KB. Before the fix, 8 of 8 seeds committed at the link's rate.
With it, 3 of 3 committed nothing. One batch takes 0.8 s there, as on a slow disk, so the window grows and causes a loss. Every later append is then lost too, even at the smallest window; that was not traced.
A backoff after failed growth, and half the step with a factor of 1.8, each still failed in most seeds. The latency of read barriers, which wait on a full link but not for a disk, could tell the two apart and was not tried.
The fix stays, because fsyncs of 300 ms are likelier than a saturated link of 4 Mbit/s.

**Test.** `SlowDiskLoadScenarioTest`, in which `leavesNoOutcomeUnknownOnSaturatedDisksWithLongQueue` and `leavesNoOutcomeUnknownOnSaturatedLinksWithShortQueue` are expected to fail.
