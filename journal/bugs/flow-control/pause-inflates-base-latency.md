# pause-inflates-base-latency

**Found by** an independent tester (a model) of the core.

**How it showed.** A gateway was paused for 4 s during one small commit. Three idle seconds later, 400 writers saturated disks of 5 MB/s. In 20 s, about 515 commits ended as unknown, against none without the pause.

**Cause.** Since `7cd916ac`, `AppendWindow` takes one lightly loaded round trip, however long, for the base latency. A queue then shows only after 8 s, so the window keeps growing.
The older rule for the smallest limit had the same mistake: the first completion after a loss has waited behind the lost entries.

**Fix.** In both cases, a latency raises the base only if it is at most twice the shorter of the last two round trips that do not overlap. One pause cannot delay both.

Each variant ran `SlowDiskLoadScenarioTest` with 12 seeds. Its other scenarios passed with all.

| Variant | Failed seeds: burst after light load, 600 ms | Failed seeds: saturated disks, long queue | Commits after losses, 400 ms and 700 ms |
|---|---|---|---|
| Before | 0 | 4 | 4,511 and 3,194 |
| The shorter round trip itself, only under light load | 3 | 7 | 4,821 and 2,953 |
| A higher latency raises the base to that bound | 0 | 0 | 4,844 and 2,852 |
| The fix | 0 | 0 | 4,844 and 3,081 |

The third variant still let the pause double the base, and left 29 to 68 unknown outcomes in the reproduction. Three runs with the fix had 0, 2 and 0.

**Cost.** A gateway needs a second lightly loaded round trip to learn a higher latency. With disk operations of 700 ms, it committed 4% less after losses.
If the load rises first, [hundreds of commits are refused](ignored-latency-sample-causes-refusals.md) in about 10 s.

**Limits.** Two consecutive round trips that are both delayed still count as slow disks.

**Tests.** The `detectsSaturation` tests of `AppendWindowTest`.
