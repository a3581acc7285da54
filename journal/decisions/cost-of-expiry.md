# What expiring holds and idempotent payments cost

## Problem

`onsale --expiring-holds --idempotent-payments` committed [53% less](client-cost.md#expiring-holds-and-idempotent-payments-the-goal-was-missed) than the plain form. The goal is at most 15%. **It is still missed.**

## Where the time goes

Commit feb95f25 on 14 quiet CPUs, in a closed loop with 22 s of warm-up and 8 s of measurement, one run each. The nodes did not warm up.

| | Plain, 1,000 commits/s | With both | Gap | Readers' compilers, us per commit | Their store threads |
|---|--:|--:|--:|---|---|
| Scale 0.1, one shard, 2,048 clients | 174 | 110 | 37% | 1.4 and 8.9 | 6.6 and 13.5 |
| Scale 0.1, two shards, 6,144 clients | 222 | 105 | 53% | 2.1 and 22.2 | 6.7 and 18.1 |
| Scale 0.5, two shards, 6,144 clients | 208 | 149 | 28% | 1.6 and 2.2 | 7.4 and 13.8 |

**Part of the 53% is compilation.** The first purge comes 10 s into the load. A log of deoptimizations shows that it invalidates the reader's whole path, from the decoding of a conflict section to the undo log. It is no loop.
In the two rows with busy compilers, the readers also compressed a checkpoint. The nodes' own warm-up includes purges, so measure this form with `local start --warm-up`, or after 70 s, when the first idempotency keys have expired too.

**Most of the rest is the mix.** Profiles of a reader, a gateway and the generator have no peak: purges take 4% of the reader, the expiry queue 1%, and a commit's wait for its barrier 3% of the gateway. Everything else grows with these counts.
They are from scale 0.02 at 20,000 to 50,000 commits/s, with two shards, where abandoned holds keep many seats.

| Per commit | Plain | With both, before | With the bound on stamps | And the lookup of the key alone |
|---|--:|--:|--:|--:|
| Reads of clients | 1.57 | 2.37 | 2.31 | 2.27 |
| Commit requests | 1.21 | 1.31 | 1.29 | 1.27 |
| Reads that ran again after their barrier | 0.05 | 0.23 | **0.05** | 0.05 |
| Keys that readers looked up | 4.3 | 7.3 | 6.7 | **5.9** |
| Messages of gateways and readers | 7.1 | 10.9 | 10.2 | 9.9 |
| Purged records | 0 | 0.49 | 0.33 | 0.28 |

The first two rows and the last follow each run's rate, not the changes. The throughput after the changes was not measured on a quiet machine.

## A bound on stamps

A [read beside its barrier](../../docs/protocol.md#restart-and-reconfiguration) ran again if its reader was behind the watermark and any record had an expiry time. That was every visit that found a seat held.
On separate machines a reader is nearly always a hop behind.

| Option | Result |
|---|---|
| Compare the expiry time with the round's clocks, and a margin | Rejected: with more than f wrong clocks an expired record could return, which the guarantees exclude always. |
| Wait until any reply shows the log time of a later snapshot | Rejected: a reset in between could hide that the record had expired. |
| The reader waits for the entries that were pushed to it, and reads again | Rejected: it saves the messages, but neither the latency nor the lookups. |
| **The sequencer returns the highest stamp that it has bound** | Chosen. It is exact, and needs no clock. After a grant it is unknown for 127 offsets, because the grantee stamps its entry later. |

The model then exceeded its time limit. It now stops the log at the barrier, and has one variable for late and unknown stamps: 7 million states.

## A payment reads only its key

A payment read its key, its hold and its seats, on up to three shards, although its client had just written all but the key. It now reads the key, and then runs on the client's own writes.
The record's snapshot is that of the hold, so replay aborts it if anybody has written the key since. Keys with a lifetime are excluded, because their repeats need the time of a served snapshot.

## What stands in the way

- **The payment's round trip,** 0.3 per commit. A gateway could check the key after the function has run. But the manual promises that a repeat's function sees no value. `commitConditionally` needs no such read.
- **Declines,** 0.4 more per commit at this scale. Abandoned holds keep their seats for 10 s, and end with a purge, which counts as no commit.
- **A barrier before each commit that depends on time.** Without it, a suspended gateway could commit on an expired hold.

By the first two alone, clients send 27% more requests per commit, which is a gap of 21% even if expiry and keys cost the servers nothing else. With more seats, the declines shrink.
