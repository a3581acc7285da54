# Which replica serves a read

A gateway sends a read to the healthiest replica of its shard, and among equals to the one with the fewest of its requests. It
measures lag in polls of 20 ms against the newest snapshot that any reader has reported.

## The problem

Every poll moved all reads of a lagging reader to any replica that was not lagging. At the ceiling on
[many machines](../measurements/scale-out.md#the-audited-runs-after-the-redesign), the replicas of the hot shard were all 20 to 40 ms behind, which
was the threshold, and gateways moved 85,000 reads a second between them. A moved read is executed twice.

Reading the code for a reader that returns from a long pause showed two more faults, which `ReaderCallsTest` then reproduced:

- A silent reader sends no report, so it was never marked as lagging. Its first reply made it current, and it had the fewest
  requests, so it got all reads until the next poll.
- When it then noticed that it was far behind and refused them, the gateway passed the refusals to the clients.

## Decision

- Reads leave a silent or stopped reader at once, as before. They leave a responsive one only after 40 to 60 ms, and only for a
  replica that is at least two polls ahead of it.
- A silent reader's lag keeps growing. From ten polls it ranks below a replica that merely lags, because a reader serves again at
  a lag of 500 ms, and would otherwise share the reads of a busy shard.
- A read that is refused as unavailable is sent to another responsive replica, and the reader is polled next.

Raising the threshold for lag was rejected by reasoning: 100 ms for a failover leave room for only one more poll, and replicas
would trade reads at the new threshold.

## Measurements

`ReaderCallsTest` has mock readers in virtual time, so each figure is exact:

| | Before | After |
|---|--:|--:|
| Moves among 5,000 reads, both replicas 15 to 45 ms behind | 93 | 0 |
| Reads sent to a reader that returns 1 s behind, while the other lags by 70 ms | 66 | 0 |
| Refusals reach the client when a reader stops serving between reports | Yes | No |

**One machine did not reproduce the problem.** With both readers of a shard on one CPU beside a busy loop, alternating runs moved
427, 675 and 231 reads a second before, and 513, 420 and 404 after, at 76,000 to 99,000 commits/s (the last run was disturbed and had 41,000). Those
readers are probably silent when they lose the CPU, and both versions move such reads. The effect on many machines was not measured in this round.

**Failover is unchanged.** `scripts/fault-benchmark` on seven CPUs of a busy machine, alternating, at 58,000 to 77,000 commits/s:

| Longest commit gap, ms | Before | After |
|---|---|---|
| Reader killed | 32, 12, 17 | 23, 46, 11 |
| When it returns | 72, 91, 97 | 125, 27, 28 |
| Reader paused | 82, 88, 93 | 73, 23, 84 |
| When it resumes | 14, 94, 26 | 86, 22, 93 |
| Reader slow, one run | 19 | 28 |

The first run of the new code also had 895 rejections a second on average, all outside the faults; the other runs had none, and the
cause was not found. In one run of `scripts/lag-benchmark`, a reader that was 5.0M transactions behind caught up in 13.1 s, at 449,000
transactions/s against 66,000 appended, and the longest commit gap was 38 ms. It refused 37 reads, probably those that had been in its
socket since the pause and had long moved.
