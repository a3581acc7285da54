# overload-starts-slowly

**Found by** a developer (a model), with `scripts/benchmark load overload`. It is open, and has no test.

**Symptom.** Since gateways queue the backlog of a slowdown, the first second of a fourfold overload has fewer commits and a higher p99. Later seconds are as before.

**Cause.** Not found. [The decision](../../decisions/refusals-below-capacity.md#the-cost-at-four-times-the-capacity) has the runs and two candidates.

One was that a dip at the start of the burst counts as a deficit, and delays the limit. The model of `AdmissionControlTest` refutes it: a dip adds as much to the queue as to the deficit.
There, a client that obeys the notices went from 28 to 140 requests per millisecond, at a capacity of 35. Cells describe the first second, without and with the rules for the backlog and the share.

| Capacity at the start | First refusal, ms | Longest delay, ms | Completions | Refusals by the gateway |
|---|---|---|---|---|
| 35 | 125; 125 | 377; 377 | 33,108; 34,986 | 21,125; 28,351 |
| 12 for 100 ms | 125; 125 | 443; 443 | 28,248; 32,700 | 20,325; 31,717 |
| 12 for 300 ms | 125; 125 | 574; 574 | 20,006; 28,100 | 20,373; 33,132 |
| 4 for 300 ms | 125; 125 | 643; 643 | 19,021; 25,700 | 20,538; 36,537 |

So the limit comes as early as before, but the gateway refuses 34 to 78% more requests itself, which costs a real one CPU time. That is a further candidate, like the connections that the first overflow opens. Neither was measured on real processes.

**Why there is no test.** The model completes more with the new rules, and the simulator as much. A model would show the loss only with a CPU cost that was chosen to produce it, and would then say nothing about a fix.
On real processes the symptom is a rate per second of wall time, which ranged from 25 to 78% of the capacity with the bug and from 62 to 107% without it. An expected failure on that would pass in some runs, and so fail CI.
