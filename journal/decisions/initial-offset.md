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
| **The restore's calendar, modulo 2^40** | Built in ab5fb9dc, and removed. No overlap with a log that began in the last 99 days, and the probability of a random start with any other. Wrong clocks make it a random start too. |

The gap was a lost range of the layout, as after a forced failover, so gateways, readers, standbys and backups already refused its positions. A feed from position 0 crossed it, and a restore removed the range.
A scenario showed the refusals of a feed position, a minimum position and a deletion's bound. About 200 tests on real processes passed with it, after changes to three that assumed small positions or the manifest's version.

A former position can also lie above the new log. Feeds and conditions already refused that, and `deleteRange` within a transaction now does. That part stays.

## Why it was removed

- It only narrows the bug. A position below 2^53 cannot hold a log id, and a new cluster knows nothing of earlier ones, so no start is certain to be unused. Two logs of 10^9 entries overlap with a probability of 0.2%.
- It changes every new cluster: positions of 16 digits, a comparison with the gap in each request, and version 6 of layout files and manifests. The documented `log read --from 1200:0` of 0.4.0 no longer named an entry.
- `log verify` never ended in a new cluster, and the stored reproductions had not been run on such positions. The simulator's oracles keep every offset, so they cannot check a gap of that size.

So `log-identity` stays a known issue. The commit can be applied again in a release that may change positions.
