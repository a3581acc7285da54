# What the fixes of 0.3.0 cost

## Speed

[Benchmarks](../../docs/benchmarks.md#14-cpus) has the runs of `onsale` beside 0.2.0, three each, alternately. Every audit passed, and no run had a refusal.

- On `42a3f0a8`, the median latency at 100,000 visits/s grew from 2.5 to 3.6 ms, and the closed loop's median fell from 220,000 to 193,000 commits/s. Those two ranges of rates overlap.
- On the earlier `f88fc02d`, that latency grew from 2.4 to 3.4 ms. The second fsync of each group is the likely cause; no fix was measured alone.
- Its closed loop reached 205, 179 and 205 thousand commits/s, against 232, 264 and 250. Gateways, readers and storage nodes each use 2 to 3 us more per commit.
  After the first fixes (`5288b522`), noisier runs had shown 231,000 against 210,000, and 3.1 ms.
- After the append window came to limit every burst (`2e434509`), three more pairs ran on a noisier host. In the closed loop, 0.2.0 reached 191, 173 and 213 thousand commits/s, and 0.3.0 reached 177, 126 and 211.
  The medians at 100,000 visits/s were 3.2, 3.3 and 2.9 ms, against 3.7, 4.2 and 3.3 ms. Nothing was refused, and every audit passed. The spread hides any cost of that change.
- At the same rate of visits, 0.3.0 counts 6 to 7% fewer commits. No work is lost: the slower commits end more visits to hot seats in a decline or a conflict. In one
  pair of runs at 20,000 visits/s, commits fell by 605 a second, 479 of them hot ones, declines and conflicts rose by 505, and both audits passed.
- The runs on many machines were not repeated, so 250,000 commits/s with 40M records is not shown for 0.3.0.

These costs were not measured alone:

| Fix | Cost |
|---|---|
| Checksums of frames and records | A CRC per frame, and 4 bytes per record of a reader's memory |
| Cluster time | One more round trip for a commit with a time to live |
| Late requests | One more request per Python commit; 8 bytes per key in deletion pages and import batches, and one more round trip per batch |
| False conflicts | A barrier and a validation before a last attempt reports `CONFLICT` |

## Availability

| Fix | Cost |
|---|---|
| No recovery from a clean stop's mark, which a volume snapshot can restore | After any stop of the whole cluster, a missing member needs `declare-lost` |
| No purchase on an overdue hold after full disks | If they refused an expiry, puts resume up to 5 s later. If they fill every 4 or 5 s, [1 to 3% of puts commit](../bugs/disk-space/alternating-disks-starve-puts.md) instead of 82% |
| One pause no longer raises the base latency | On slow fsyncs, a burst can get [about 400 refusals](../bugs/flow-control/ignored-latency-sample-causes-refusals.md) in 10 s instead of none |
| A Java client probes further gateways | With slow uploads and two silent gateways, it [can stall for 41 s](../bugs/client-failover/probes-stall-slow-uploads.md) instead of under 10 s |
| A slow spare probes its disk | With fsyncs of 6 s, it [failed `/ready`](../bugs/failure-detection/probe-repeats-disk-stalls.md) 14 times in 160 s instead of 4 |
| Leases at the layout nodes | Trims wait 15 s after the layout servers have restarted |
| Slow replicas no longer evict each other | A planned epoch change pauses commits for up to 0.9 s, instead of 50 ms, if a member is slow |
| Long attempts no longer starve | Writers wait for a long attempt that they used to abort: 2.5 s instead of under 40 ms in `long-attempts`. [Other waits](../bugs/contention/reservation-limits.md) are still held to 40 ms |
| Log identity | A node with a former cluster's disk and no layout idles until all but F layout nodes have answered |

Later fixes cost the following:

- Parity in the indexes and replay tables made replay 0 to 23% slower in three noisy pairs of runs, and needs an estimated 25 MB of heap.
- While long attempts get their turns, the other writers of their hot key commit far less: 1,892 instead of 21,129 times in one run of 65 s.
- Many Python clients that increment one key commit far less, because they now take [turns](../bugs/contention/hot-key-starvation.md), one at a time, and a turn lasts four HTTP requests. In single runs of 6 or 10 s
  on an overloaded machine, 8 clients reached 85 to 133% of the commits of 0.2.0, 24 reached 71%, 64 reached 23% and 128 reached 38%. Every turn of those runs committed, and no fence was involved.
  With 128 clients, the slowest call took 4.9 s, whereas six calls of 0.2.0 timed out.
- A call with an idempotency key and no write commits a fence. A Python commit takes one or two more read barriers.
- Every link between roles carries up to 2F+1 echoes a second, and replicas decompress each checkpoint chunk.
- A backlog of expirations delays the start of a scan of its table.
- A new client's first read takes a barrier, and each group's second fsync writes one more block.
