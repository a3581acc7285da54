# A split commit counted its time to live from its arrival

Report: replay-split-commit-early-expiry, by an independent tester (a model) of replay.

**How it showed.** A commit of 600 kB with a time to live and an idempotency key waited through a sequencer pause of 16 s. Both had expired when it was
acknowledged, and its repeat committed again.

**Cause.** The parts held absolute expiry times, computed before the upload. Only an ordinary batch read the clock at each attempt.

**Fix.** In entry version 3, a part holds the negated time to live, and the split batch the time from which it counts. Uploading again after a
delay was not tried, because on a slow link every upload is delayed.

**Cost.** A new entry version, and 8 bytes per split batch.

**Tests.** `ClusterTimeScenarioTest.countsTimeToLiveOfSplitCommitFromItsRecord`; `LogFormatTest` replays a split commit of version 2.
