# 1,000 machines

Every earlier run had at most one load generator per gateway, so a gateway's 1,250 clients came from one machine. Real booking
servers are many machines. The questions were whether the rate survives that, and whether a sequencer failure does. There was
one run. **The rate held and the audit passed; the latency objective was missed, as it is with 48 generators.**

## Method

Version `5a3024f3` with the [changes to `bench`](#what-bench-needed) below, so before nodes warmed themselves up. Default
settings: TLS, fsync, checkpoints and trim. Interactive `onsale` with 40M records and 60,000 connections, in an open loop of
445,000 visits/s, for 300 s after 44 s of warm-up.

| Role | Machines x cores |
|---|---|
| Layout server and sequencer | 3 x 5 |
| Storage | 10 x 3, one a spare |
| Reader | 12 x 4, in 3 shards |
| Gateway | 48 x 4 |
| Generator that loads and audits | 1 x 4 |
| Other generators | 926 x 1, with `--threads 1`, the serial collector and only the C1 compiler |

That is 285 server cores. Each generator had 64 or 65 clients and preferred one gateway, so a gateway served 19 or 20 machines.
The machines were virtual, on shared hosts with processors that differ by up to 2x, and none was excluded. Their network is a tunnel
on their own cores. The run took 409 core-hours, half of that while the machines started. After all generators had stored their
acknowledgements and results, 902 of them were shut down, to save cores during the audit.

The gateways got a fourth core because [peers cost more than messages](scale-out.md#what-a-packet-costs-there) and there was no
second attempt. Whether three would have sufficed is not known.

## Results

The last row is an earlier run, on other machines, with 48 generators, 460,000 visits/s, gateways of 3 cores and no fault.

| Seconds | Commits/s | Cold p50 | Cold p99 | Hot p99 | p99.9 | Refused |
|---|--:|--:|--:|--:|--:|--:|
| All 300 | 254,797 | 48 ms | 141 ms | 281 ms | 643 ms | 109,984 |
| 1 to 163, before the failure | 254,303 | 52 ms | 135 ms | 247 ms | 371 ms | 0 |
| 168 to 300, after it | 256,010 | 43 ms | 113 ms | 216 ms | 320 ms | 0 |
| 600 s with 48 generators | 262,601 | 49 ms | 133 ms | 194 ms | 283 ms | 0 |
| Objective | 250,000 | | 50 ms | 100 ms | 250 ms | 0 |

No call timed out or had an unknown outcome, and every client committed at least 1,012 times. The slowest generator connected its clients
in 2.0 s. Loading took 78 s and the audit about 2 minutes.

In seconds 37 and 38 of the warm-up, all 12 readers' compilers became busy and transactions were refused. This matches the
known recompilation at a cluster's first checkpoint. It missed the measured time by only 6 s.

## The sequencer's power loss

The active sequencer's machine lost its power 164 s into the measurement, with its unsynced writes.

| After the last commit | Event |
|--:|---|
| About 0.3 s | A layout server ends the epoch, and 0.1 s later the next has a new sequencer |
| 414 ms | The median generator commits again |
| 3 s | The usual latency is back |
| 33 s | The restarted node rejoins the layout servers, in a second epoch change without a gap above 20 ms |

| Second | Commits | Refused | Cold p99 |
|--:|--:|--:|--:|
| 164 | 233,000 | 0 | 129 ms |
| 165 | 138,000 | 121 | 754 ms |
| 166 | 315,000 | 51,222 | refused |
| 167 | 250,000 | 58,641 | refused |
| 168 | 257,000 | 0 | 119 ms |

- The longest gap of each generator was 395 to 425 ms for nine in ten, and at most 766 ms. The longest ones were second gaps, right after
  the first commits. The target is 1 s.
- **The report's own figure, 304 ms, is too low.** It is the time in which no generator saw a commit, on timelines that are
  up to about 0.1 s apart: 25 sampled generators began their measurement within 74 ms. With many generators, read `commitGapsByThread`.
- The refusals came after the gap, while the cluster worked off the backlog at up to 315,000 commits/s. More than half of the
  generators had none.

## What limited it

The same as with 48 generators: [the network hops](latency-budget.md). The median commit took 36 ms at its gateway, 25 ms of that in five
hops, and the median read 22 ms. No event loop was saturated; the busiest reader's used 80% of a core.

| Mean of the gateways, before the failure | 1 generator each | 19 generators each |
|---|--:|--:|
| Process, % of a core | 54 | 54 |
| Machine, % of a core | 158 | 198 |
| Tunnel packets/s, in and out | 5,500 and 12,300 | 8,800 and 17,100 |

- **Wrong guess:** I expected 19 peers to cost a gateway's machine up to a whole core, and had prepared a lower rate. They cost 0.4,
  all of it outside the process.
- A generator's machine used a third of its core, so the C1 compiler was enough.
- The gateway decided a client's latency. In the first 120 s, the generators' median cold p50 ranged from 42 to 71 ms by preferred gateway.
  Just before the failure, two gateways had weights of 30 and 80 and had shed connections, the former down to 398.
- The hot p99 is a quarter higher than with 48 generators. One run on other machines cannot say why.

## What `bench` needed

A rehearsal with 927 generators as threads of one process, against a local cluster on a busy host, showed three costs that grow with their number.

| Problem | Change | Before | After |
|---|---|--:|--:|
| Every generator incremented one counter for its run number, and the transactions conflicted | The leader allocates all numbers in one transaction | 8 to 15 s until connected | 3 to 4 s |
| Followers polled the start barrier's record every 5 ms | The leader announces a start time, and followers poll at most 10,000 times a second in all | Left 33 to 72 ms apart | 3 to 37 ms |
| The leader merged 279,000 sets of histograms on one thread | One task per second of the run, here on 4 cores | 23 s | 8 s |

The first is from seven runs of each version, the second from eight and the third from one. The announced start depends on the machines'
clocks, which limits the second gain on separate machines.

The rehearsal first showed starts that were seconds apart, with either barrier. That came from running 927 whole generators in one cold JVM; the
barrier alone had to be timed.
