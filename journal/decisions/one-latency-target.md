# One latency target per queue

## Problem

Two controllers estimated a base latency in order to tell a slow path from a queue. Both refused work when the estimate was behind.

- `AppendWindow` learned the idle disks' latency only under a light load, through three rules that had each fixed the previous one's regression.
- `ConcurrencyLimit` called any delay of 50 ms above the base an overload if it did not shrink within 1 s. A checkpoint that slows the fsyncs does exactly that.
  The limit is the completion rate times 30 ms, so at a latency of 100 ms each round lowered the rate, down to 512 requests per round trip.
  In the unit test's model at 90% load, a latency of 60, 100 and 150 ms for 5 s refused 88,000, 118,000 and 152,000 of 450,000 requests, although the capacity was unchanged.
  That fits a run on 32 CPUs, which refused 12,000 to 20,000 transactions a second with dips to half the rate. That run was not repeated, so this cause is inferred, and the new rule is tested only in that model and the simulator.

## Appends

| Option | Result |
|---|---|
| Static windows of 256 KiB, 1 MiB and 4 MiB | 5, 6 and 5 of 34 scenarios fail |
| One target of 1.5 s | `keepsEpochOnSaturatedSharedLink` fails: read barriers wait behind 1.5 s of bytes, and the gateway counts as stalled |
| **1.5 s for an append, of which the transfer before its grant may take 0.5 s** | Chosen. All pass, without the estimator's five fields and two constants. |

The cost: disks whose idle appends take over 1.5 s now keep 256 KiB in flight, and saturated disks queue for 1.5 s instead of 0.5 s.
With disk operations of 300 ms and one small commit before, a rise to 12 MB in flight refused 13 commits, and now none.

A first scenario, an open loop of 8 MB/s, refused 360 to 550 of 1,200 commits before and up to 81 now. The window needs three round trips of about a second to open, and by reading, the rest exceeded the 16 MiB of one connection meanwhile.

## Admission

An overload is now a queue of over 175 ms of work that has grown by as much, or has not shrunk for 1 s. That one value replaces three, and one base delay replaces two.
200 ms was the first choice, but a slight overload then starts at 250 ms, which is the objective for the p99.9. The three cases above refuse nothing.

- **What failed.** Counting the growth from 175 ms on. One connection's byte limit capped the queue at 236 ms, so it could not grow enough, and a fourfold overload was found a second late.
- **Not built.** Admitting 175 ms of work during an overload too, which would remove the last base delay. Every admitted request would take five times as long.
- **What remains.** A latency above 175 ms that lasts for a second is still taken for a queue, until the limit has fallen to its minimum and measured it.
