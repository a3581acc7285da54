# The offset at which a new log starts

## Problem

Every log started at offset 1. So a cluster that was created anew soon [accepted](../bugs/identity/log-identity.md) a stored feed position, version or deletion bound of its predecessor, unless the application also passed the `logId`.

## Options

These were compared by calculation. A log grows by at most 20,000 offsets a second.

| Start | Result |
|---|---|
| The calendar of a restore, 128 offsets per ms | Never repeats. But released clients take a position above 2^53 for the proof of a restore, and would deny a payment in the empty cluster. The command line also prints such numbers as strings. |
| A calendar that stays below 2^53 until 2060 | It has 2 offsets per ms, so a load test outruns it, and the next cluster starts inside that log. |
| Random, below 2^40 | Logs of N entries in all overlap with the probability N / 2^40. Half of the former positions lie above the new log, where a read can only time out. |
| **The restore's calendar, modulo 2^40** | Chosen. No overlap with a log that began in the last 99 days, and the probability of a random start with any other. Wrong clocks make it a random start too. |

The gap is a lost range of the layout, as after a forced failover, so gateways, readers, standbys and backups already refuse its positions. A feed from position 0 crosses it. A restore removes the range, because its backup's positions can lie in it.
The command chooses the offset. The simulator's oracles keep every offset, so only one scenario has such a gap, while every test on real processes has.

A former position can also lie above the new log. Feeds and conditions already refused that, and `deleteRange` within a transaction now does.

## What remains

A position below 2^53 cannot hold a log id, and a new cluster knows nothing of earlier ones. So no start is certain to be unused. Two logs of 10^9 entries overlap with a probability of 0.2%.

## Cost

Positions have up to 16 digits. A gateway compares the positions of each request with the gap. Layout files and backup manifests of a new cluster have version 6. A log passes 2^53 after at least 1.7 years at the peak rate, instead of 3.4.
