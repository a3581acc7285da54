# The purge of a backlog misses its limit in some seeds

`ExpiryScenarioTest.purgesBacklogWithoutWaitingForEachCommit` required 500 ms with seed 1. Its round trips of 20 to 60 ms straddle the hole timeout, and a run with about nine holes takes 600 to 700 ms.
That happened in 1 of 28 seeds, and with checkpoint files in 2 of 28, among them seed 1.

For a while the test required 500 ms of the median of five seeds, and 1,000 ms of all. That was weaker, and an independent review did not approve it.

One fix was tried. `AdaptiveTimeout` starts at 1.125 times its first sample, where RFC 6298 has 3 times. With that corrected, seed 1 passes, but 1 of 60 seeds still fails, against 2 of 60 without.
So it only changes the schedule, and it was not kept.

## Resolution

Purges have no path of their own: a gateway batches them with its commits. It was the scenario that appended with grants, because `NodeSettings.DEFAULT` lacks the staging that every cluster file turns on.

| Path | Seeds | Latest purge, ms | Seeds with holes |
|---|--:|---|--:|
| Grants | 20 | 351 to 596 | 3 |
| Staging at 2 ms, the default on several hosts | 80 | 317 to 459 | 0 |

A granted offset needs three hops until its acknowledgement, and a bound one two. In seed 1 that took 69 ms, another gateway's later tick was durable first, and the timeout had only five samples.
The test now stages, and requires the original 500 ms of each of five seeds. With `bind_interval_micros = 0`, a backlog can still take a fifth longer on such a network.

Grants were not deleted, because they still [isolate a gateway after a hole](../../decisions/append-path.md#staging-on-one-host-too).
