# slow-disks-collapse-goodput-and-expiry

**Found by** an independent tester (a model) of reads. It is a regression of the fix of [lasting resubmissions](../flow-control/log-stall-causes-lasting-resubmission-collapse.md).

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

## Saturated links

**Found by** a developer (a model) in the simulator, as a regression of that fix. With links of 500 KB/s from the gateways to the replicas and ten writers of 200 KB, nothing committed.

**Cause.** A batch took 0.8 s, as on a slow disk, so the window grew. Read barriers then waited behind two batches, all gateways counted as stalled, and the controller replaced the sequencer.
An entry got its offset before its transfer, so it became a hole until the hole timeout had doubled four times. Each new epoch reset that timeout, and one began every 2.3 s.

**Fix**, with the commits and unknown outcomes in 30 s that four seeds had after each step. One link carries 75.

| Step | Committed | Unknown |
|---|---|---|
| Before | 0 | 30 |
| The probe after a hole measures the link. On a slow one, an entry asks for its offset after its transfer. | 33-38 | 5-11 |
| The base latency starts at the grant, so it excludes the transfer. | 45-55 | 4-9 |
| A batch is no larger than the free window, which a slow link shrinks to 16 KiB. | 27-41 | 14-19 |
| A gateway allows for its own transfers before it sends its clients away. | 75-81 | 0 |

The third step alone was worse, because clients changed gateways more often, and sent every commit again. It stays, because at a third of the rate, 22 to 25 commit with it and 0 to 8 without.
A first version measured from the lost request, which includes the hole's timeout. It took slow disks for slow links, and nothing committed on saturated disks.
Earlier, a backoff after failed growth, and half the step with a factor of 1.8, each failed in most seeds.

A transfer can outlast the check that a commit has read no overdue record, so `tryWithdraw` now runs again before the `BindRequest`.

## Long queues

**Found by** the same tester. On disks of 1 MB/s with 20 MB of puts in flight, 28 succeeded, 172 were unknown and nothing expired.

**Cause.** Until its first loss a gateway had no window, so one burst occupied the disks for 20 s with entries that became no-ops.
It admitted by bytes, so commits left its queue at their deadlines. Sweeps, whose timeout is 2 s, never did.

**Fix.**

- The window always applies. It starts at 1 MiB, and grows only while it is reached.
- Once a full window has had a long latency, `DrainRate` measures the throughput. A new commit that would queue for over half of its time is refused. A refusal from the queue would come too late: after 2 s the client has sent a copy.
- Sweeps then skip the queue, with at most half of the bytes.

| Simulated disks, writers, bytes | Committed, unknown in 30 s: before | After | A record of 20 s expires at: before | After |
|---|---|---|---|---|
| 500 KB/s, 60, 200,000 | 0, 160 | 74, 0 | 53 s | 24 s |
| 1 MB/s, 100, 200,000 | 40-71, 153-162 | 150, 0 | 27 s | 24 s |

Estimating the rate as window divided by latency left 25 to 58 unknown, because the latency lags behind the window.
With a window that grows only while it is reached, one fast sync as the base latency halved the rate on disks of 700 ms in 4 of 12 seeds. So the base now falls over four round trips.

**Cost.** A burst of 16 MiB at a gateway that has never had one takes four more round trips, and other commits wait behind an unsplit entry that fills the window. Peak throughput was not measured again.

## saturation-starts-with-unknown-outcomes

**Open.** A gateway knows the rate only after an append has completed. In the runs above, 50 to 108 commits of the first 25 s were unknown. Refusing earlier would refuse the backlog of every failover.
On saturated links with a long queue, clients still change gateways at times, and the next one admits too much: up to 32 of 108 outcomes with 60 writers, and up to 1,074 of 2,590 with 1,000 writers of 10 KB.
With seeds 4, 9, 10 and 12 of the first twelve, `leavesNoOutcomeUnknownOnSaturatedDisksWithLongQueue` has 15 commits and 24 unknown outcomes between 25 s and 40 s; the others have 37 and 0. The counts are the same before and after [slower-syncs-shrink-window](../flow-control/slower-syncs-shrink-window.md).

## Tests

`SlowDiskLoadScenarioTest`, in which `leavesNoOutcomeUnknownWhenSaturationStarts` is expected to fail.
`LogClientTest`: `limitsBurstAfterLightLoadWithoutLoss` and `bindsEntryAfterItsTransferUnlessWithdrawnMeanwhile`.
