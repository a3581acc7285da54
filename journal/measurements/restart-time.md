# Restart time on separate machines

## Problem

After a power loss of every server, a cluster must serve again within 60 s of the restart. On one machine, 40M records took
24 to 28 s. On 98 virtual machines at 255,000 commits/s, the first commit came after 54 s, and the full rate was not back
after 85 s. Earlier runs had taken 92 and 108 s.

**Wrong guess.** Those runs were blamed on [reconnecting clients](../decisions/gateway-failover.md#reconnects-after-an-outage-of-the-whole-cluster),
because the gateways were busy with handshakes. With paced clients the slow phase remained, and the readers' counters showed why.
Shards write their checkpoints in turn, so one shard's is always nearly a cycle old. That shard restored in 15 s, and then
had 10 GB of log to replay, 31M transactions, at 300,000 to 450,000 a second. "First commit" had measured the shard with the
newest checkpoint. The same slowness showed in a reader that was 5.3M transactions behind: it replayed 355,000 a second, 1.4
times the append rate, with its thread only 63% busy.

## A sliding fetch window

The tailer started six fetches on every stripe at once, and no more until its buffer was nearly empty. On loopback the
replies came at once. Over a network, the thread and the link took turns. Now each stripe has a window of fetches that
slides with delivery.

Four readers on virtual machines, two shards, six stripes and 20M records were restarted from the same log with each build.
A cell has one reader's seconds until it served, and its replay rate in transactions a second. Each is one run, and the
machines' processors differ.

| Reader | All at once | Window of 6 | The same, searched less often |
|---|---|---|---|
| 1 | 34 s, 435,000 | 18 s, 735,000 | 18 s, 890,000 |
| 2 | 50 s, 282,000 | 32 s, 440,000 | 30 s, 465,000 |
| 3 | 48 s, 313,000 | 36 s, 428,000 | 32 s, 414,000 |
| 4 | 40 s, 362,000 | 26 s, 590,000 | 26 s, 556,000 |
| Thread, busy | 59-70% | 93-98% | 93-98% |

Windows of 3 and 10 were no better. Searching the window for missing entries after every step was 6.5% of the profile, so
it now happens twice per fetch; that gain is within the noise. The rest of the profile is flat, and mostly cache misses.
That shortcut had a bug, which a review found after these runs: an entry that was missing exactly at the end of a step
was not fetched until the next event, up to 50 ms later. The restore, 10M records in 9.8 s with the thread 78% busy, did not change.

On one host, with the log in memory, the window gains nothing. In three alternating runs of `scripts/reader-benchmark`, `b9f3125` served
after 26, 26 and 25 s and `113b8cc` after 26, 28 and 28 s, with 4% more transactions to replay. A reader 5M transactions behind
replayed 877,000, 708,000 and 752,000 a second before, and 822,000, 912,000 and 720,000 after.

## Less log to replay

At 450,000 transactions a second, 31M still take 69 s. So a cluster on several hosts now bounds the replay to 6.5 GB
instead of 10 GB, which takes about half as many checkpoints again. The bound
[yields](../../docs/formats.md#checkpoint-schedule) once the checkpoints themselves are nearly that large. One host keeps 10 GB: its replay is faster, and one
disk takes all copies of every checkpoint. The cost of the shorter cycle on a smaller cluster was not measured.

Reasoned and not built:

| Option | Why not |
|---|---|
| Store verdicts in the log, so that a restart skips the conflict check | Changes a released format, and a reader would trust another's replay |
| Take verdicts from a shard that has already caught up | The same trust, and a new dependency between shards |
| A setting for the bound | A user could not choose it better without these measurements |

## Result

The 98 machines again, with both changes; their gains were not separated there. Each column is one run.

| Seconds after the restart | Before | After |
|---|--:|--:|
| First commit | 54 | 33 |
| All shards serve | over 85 | 54 |
| Full rate | over 85 | 56 |
| Last refusal | over 85 | 62 |
| Usual p99 | over 85 | 70 |
| A reader 5.3M or 5.4M transactions behind has caught up, after its resumption | 60 | 11 |

The margin is small, and depends on the slowest reader's processor and on where in the cycle the power fails.
