# pause-inflates-base-latency

**Found by** an independent tester (a model) of the core.

**How it showed.** A gateway was paused for 4 s during one small commit. Three idle seconds later, 400 writers saturated disks of 5 MB/s. In 20 s, about 515 commits ended as unknown, against none without the pause.

**Cause.** Since `7cd916ac`, `AppendWindow` takes one lightly loaded round trip, however long, for the base latency. A queue then shows only after 8 s, so the window keeps growing.
The older rule for the smallest limit had the same mistake: the first completion after a loss has waited behind the lost entries.

**Fix.** In both cases, the base rises at most to twice the shorter of the last two round trips that do not overlap. One pause cannot delay both.

Each variant ran `SlowDiskLoadScenarioTest` with 12 seeds. Its other scenarios passed with all.

| Variant | Failed seeds: burst after light load, 600 ms | Failed seeds: saturated disks, long queue | Commits after losses, 400 ms and 700 ms |
|---|---|---|---|
| Before | 0 | 4 | 4,511 and 3,194 |
| The shorter round trip itself, only under light load | 3 | 7 | 4,821 and 2,953 |
| The fix | 0 | 0 | 4,844 and 2,852 |

**Cost.** A gateway learns a higher latency one round trip later. With disk operations of 700 ms, it committed 11% less after losses.

**Limits.** Two consecutive round trips that are both delayed still count as slow disks. In one of two runs before the fix, a moderate load got 35 refusals on disks of unlimited bandwidth, which was not traced.

**Tests.** The `detectsSaturation` tests of `AppendWindowTest`.
